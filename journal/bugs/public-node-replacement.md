# Replacing the public node halted the run

**Found by** an independent tester of the core.

**Symptom.** A new public node registered, the old one left within 16 epochs, and no further block was finalized.

**Cause.** Aggregators came only from the frozen candidates of an assignment that was three blocks old.

**Fix.** If fewer than eight drawn aggregators remain, the current public nodes join them. Under protocol 2, later
views always include them. Always appending them in view 0 was rejected: newcomers could then choose adjacent slots of
the heartbeat tree.

**Cost.** Beside nodes of 0.2.0, first copies of votes can go to different aggregators for 16 epochs after a public
node joins (not measured).

**Test.** `test_new_public_node_aggregates_votes_after_the_older_one_crashes` in
`tests/membership/test_departure_liveness.py`.
