# A clean departure removed the quorum

**Found by** an independent tester of the core.

**Symptom.** Two of seven nodes had crashed. A third restarted with Ctrl-C, which left four live nodes of six, and it
could not register again.

**Cause.** Departures ignored the absences that the chain had recorded.

**Fix.** Protocol 2 applies only as many departures as leave a quorum without misses (`chain/departures.py`). The other
leavers keep voting. Under protocol 1, a leaver applies the rule before it signs. Reading the code showed two related
halts: a registry of two or three nodes kept every leaver, and now shrinks; a newcomer stopped before its `Join` was
final, and now waits for it.

**Cost.** A departure can take 48 more epochs, after which the node stops and stays registered. A crash that no
heartbeat shows yet is not counted.

**Test.** `test_leaver_that_the_quorum_needs_votes_until_the_crashed_nodes_are_evicted` in
`tests/membership/test_departure_liveness.py`.
