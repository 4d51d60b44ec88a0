# `loom watch` exited at an upgrade

**Found by** an independent tester, from reading the code.

**Symptom.** The command and its TensorBoard scalars ended with status 0, although training continued in the successor.

**Cause.** The status did not distinguish a run that an upgrade has ended from a complete one.

**Fix.** The status has `awaits_successor`, and the command keeps polling while it is set. For an observer, which follows no successor, it still exits.

**Test.** `test_watch_follows_a_member_through_an_upgrade` in `tests/api/test_watch.py`.
