# A node could not start on a full disk

Found by the developers. The start exited with 2.

**Cause.** SQLite's shared index and `runtime.json` need free blocks.

**Fix.** A node keeps a reserve file of 256 KiB, and deletes it if a start fails on a full disk. If that is not enough,
it waits for space and says so.

**Test.** `test_start_on_a_full_disk_frees_the_reserve_and_then_waits_for_space` in `tests/cli/test_node_service.py`.
