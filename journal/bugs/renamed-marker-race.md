# A command failed while its directory's node voted

**Found by** a fixer, in one run of `test_steered_and_upgraded_run_keeps_one_chain_that_verifies`: `loom steer submit` ended with ".marker-…: No such file or directory".

**Cause.** Every command that opens a data directory reads the markers that tell a node's own store from a copy. A running node renames them with each vote. A rename
between the test for the file and its `stat` raised the error. One between the listing and the test made the store pass for a copy.

**Fix.** A vanished file has no identity, and the markers are listed up to eight times before the store counts as a copy.

**Test.** `test_store_stays_local_while_its_node_renames_the_markers` in `tests/cli/test_own_directory.py`.
