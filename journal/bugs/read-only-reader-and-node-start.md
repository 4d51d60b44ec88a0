# A starting node broke verification on a read-only mount

**Found by** an independent tester of the clients.

**Symptom.** `verify` exited 1 and called an intact store corrupt.

**Cause.** Without SQLite's shared index the reader takes no locks, and kept its cached pages after a node had started.

**Fix.** Such a reader compares the sizes and times of the database and its log after each query. After a change it reopens them and repeats the query.

**Cost.** Two `stat` calls per query, for such readers only.

**Tests.** `test_reader_on_a_read_only_mount_follows_a_node_that_starts_later` in `tests/storage/test_stores.py`.
