# A leaver of a finished run dropped silent holders for ever

**Found by** an independent tester, on real processes.

**Symptom.** One of four founders was offline for 8 s while another got SIGTERM. The leaver then waited until a newcomer had fetched the whole history.
With fewer newcomers, silence lowered the number of holders that it required, without a warning.

**Cause.** In a finished or paused run, 32 silent hops excluded a peer. Only the remaining candidates got queries, so an excluded peer could never answer.

**Fix.** Every peer that does not leave gets queries, with the usual backoff. An exclusion now takes a whole pause more, five epochs and 128 hops.
No block of such a run shows who has stopped, so some timeout must remain. If it has lowered the count, the leaver warns, and it repeats the handover if a peer returns before its exit.

**Cost.** A leaver whose peers were killed waits that much longer.

**Tests.** `test_leaver_of_a_finished_run_asks_a_holder_again_after_a_long_silence` and the next one in `tests/sync/test_handover.py`.
