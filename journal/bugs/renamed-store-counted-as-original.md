# A store that was renamed back counted as the original

**Found by** an independent tester, by reading the code.

**Symptom.** A store is renamed, the node votes with another one, and the first is renamed back. Its outdated vote log was accepted, which permits a double vote.

**Cause.** One genuine marker sufficed, so that a store can move to another disk or outlive its directory. The marker inside the renamed store was still genuine.

**Fix.** A marker's name also holds the store's name. A foreign marker of that name beside the store invalidates the log, unless it records an earlier version, as one from a backup does.

**Cost.** Markers of 0.4.0 lack the name, so the check begins with the first start of this release.

**Test.** `test_renamed_store_is_a_copy_once_another_has_been_used_in_its_place` in `tests/node/test_vote_log_transfer.py`.
