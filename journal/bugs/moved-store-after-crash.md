# A moved store counted as a copy after an interrupted start

**Found by** an independent tester of restores. A sole founder halted after its `store/` moved to another disk.

**Cause.** Only a clean stop left the [marker](copied-store.md) beside the store, and a start deleted it before writing the next.
A crash, a signal during the start or a full disk, which is the usual reason for a move, thus left no proof that the store was current.

**Fix.** Both markers always exist, and both names follow the version of the vote log. A copy of the store is accepted exactly if it holds
the latest log. A start keeps the valid marker until the next is recorded. Discarding a log replaces the markers, since one
without a version would match every backup.

Writing the marker in a `finally` clause was rejected: it covers neither SIGKILL nor a full disk.

**Cost.** One more rename and directory sync per write of the vote log.

**Tests.** The last three of `tests/cli/test_own_directory.py`.
