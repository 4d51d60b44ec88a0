# Leavers behind symmetric NATs do not exit after the last public node

**Found by** an independent tester, on five real nodes. It is a cost of [removing the leaver's timeouts](leaver-timeout-halts-run.md), and is **open**.

**Symptom.** The only public node got SIGTERM and exited. Its four homes then got SIGTERM, and none exited. Release 0.4.0 stopped them within 14 s.

**Cause.** A registered leaver of a paused run exits once the others report that they leave too. Without a public node, these homes can exchange no message.

**Why no rule can fix it.** Such a home receives exactly the same messages in another case: the public node only restarts, and two of the four homes leave meanwhile.
If those exit, three of five nodes remain, and the run halts until a migration. So any rule that releases the home in the first case, such as "the chain retains every public node as a leaver", halts the second.
A further signal costs less than that.

**Mitigation.** The leaver's log and status name the cause and the second signal. The manual gives the order: public nodes last, or all at once.

**Tests.** In `tests/membership/test_departure_liveness.py`, `test_leavers_behind_symmetric_nats_outlast_a_restart_of_the_only_public_node` passes, and the next one is an expected failure.
