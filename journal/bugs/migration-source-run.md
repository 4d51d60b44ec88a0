# A node could not follow a successor

**Found by** an independent tester of recovery.

**Symptom.** `migrate --genesis` failed on a node that had finalized nothing in the previous successor, and on a restored key
backup.

**Cause.** It selected the old run without regard to the new genesis, and required its store.

**Fix.** It selects a stored run that the genesis lists as an ancestor. Without a store, the node downloads the weights. A
first version also allowed a return to a retired run, which its test showed.

**Cost.** None.

**Test.** `tests/cli/test_migrate.py`.
