# A leaver of a finished run took its late credit with it

**Found by** a tester's record of real processes: a returned node reported credit 15 and exited with 0, and its four peers kept 12.

**Cause.** No block follows a finished run, so a leaver exited at once, and proofs travelled only in timed rounds to random peers.

**Fix.** A leaver that holds proofs sends them to eight peers per round. A peer replies with its digest after the sync. The leaver exits
once three remaining peers, or all known ones, have its digest. A leaving peer is no holder.

**Cost.** One round trip: 0.5 s from the signal to the exit on real processes. If fewer than three peers answer, eight rounds of at
least a second. Without any holder, the node warns that its data directory must be kept.

**Result (real processes).** The peers can end with more credit than the leaver's last status showed: a returned node replays tasks, and proves one that ends
before its exit. So the check compares them with its stored credit, and that with its results. Ten runs in a row passed. A first version counted only logged tasks, and failed once,
because a kill can fall between the sync of a result and its event.

**Test.** `test_leaver_of_a_finished_run_hands_over_its_late_credit` in `tests/membership/test_late_credit.py`.
