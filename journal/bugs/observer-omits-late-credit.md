# An observer of a finished run served too little credit

**Found by** two independent testers. Its first source was cut off when a crashed member proved its last tasks. The observer served 24 credits, and its second
source 27.

**Cause.** Late proofs came only from the selected source, and after the end that was always the first.

**Fix.** Each source's polling thread fetches its proofs, and the valid ones are merged.

**Cost.** One more request per source and second after the end.

**Tests.** `test_observer_takes_the_late_proofs_of_every_source` in `tests/api/test_late_proofs.py`.
