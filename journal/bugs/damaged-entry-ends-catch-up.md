# One damaged entry ended a node that was catching up

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** A bit flipped in an entry that the ledger had stored ahead of the weights. The node exited with status 1 when it reached that entry.

**Cause.** A start fetches the entries from a damaged one on, but a running node restarted its core only if SQLite itself had reported damage.

**Fix.** Any record that the core finds missing or damaged restarts it, once per epoch.

**Test.** `test_damaged_store_does_not_cancel_a_stop[--unreadable-entry]` in `tests/node/test_runtime.py`.
