# A leaver that the quorum needed exited after a short outage

**Found by** two independent testers, on real processes.

**Symptom.** Two of seven nodes crashed, and the chain deferred a third one's departure. After 13 s of an outage it exited with status 0, still registered, and the run halted for good.
Five deferred leavers of nine nodes did the same while three others were suspended.

**Cause.** Two timeouts ended a departure: a stall of five epochs plus 128 hops, and 48 deferred epochs. Neither asked whether the quorum needed the node.

**Fix.** Both are gone for a registered leaver. It exits once the chain has removed or retained it, or the registry cannot shrink. In a stalled run it also exits if the
messages of the handover show that fewer than three nodes stay, which is the chain's own rule for a mesh that stops as a whole.

| Option | Outcome |
|---|---|
| Keep the timeout unless the state shows that the node is needed | Three of seven leavers are each dispensable, and together halt the run |
| Sign the departure only after a later attendance, so that the chain counts recent crashes | Built. It delayed every departure, and eight simulated tests of prompt departures failed. It also leaves the same race two blocks later |

**Cost.** In a run that stays paused, a registered node needs a second signal to stop. Its log and status say why it waits.

An independent tester then found two nodes that never exited. A full disk freezes the tip, whose registry kept the node although it was evicted; it now exits if its ledger
has removed it, or if its writes fail while the mesh finalizes without it. Failing writes alone were tried first, and seed 36 of the campaign `bare_quorum` then halted. Founders without a block have nothing to hand over, so they never learnt that the others left too. They exit after the pause, as before.

**Open.** A departure that is applied before two crashes among seven nodes show as misses still leaves four of six: `test_departure_at_the_moment_of_two_crashes_keeps_the_quorum`.

**Tests.** `test_registered_leavers_outlast_an_outage` and the next one in `tests/membership/test_departure_liveness.py`, and `test_leavers_that_the_departure_rate_defers_outlast_an_outage`.
