# Joins expired on their way to a block

**Found by** a run of 4,000 real nodes.

**Symptom.** Joins took 6.8 blocks, and 22 of 283 landed in the ninth, where they had no effect. Others expired in the pools, and their authors started again.

**Cause.** A join was valid for 8 blocks, while relays hold an operation for 12 when bodies are full. Leaders also named registrations that would expire before their block.
Receipts had the same mistake: those of a period's last attempts landed 35 to 41 blocks after its end, and it expired after 35 or 40.

**Fix.** In a registry of over 16, a join or a return is valid for 20 blocks: its way to a leader, and the relays' whole wait. In a smaller one, relays hold nothing, and a repetition spreads instead.
A presence from before its node's removal keeps 8, since its replay would register a node that has left. Leaders skip whatever expires before their block. A long period outlasts its claims by one attempt.

Departures and attendances are signed anew in each epoch, and precede the other operations. Evidence and proofs [already outlast full bodies](credit-expires-in-full-bodies.md).

**Cost.** A newcomer that leaves while no block takes its join waits 20 blocks instead of 8. The state holds a long period for 42 blocks instead of 35 or 40.

**Tests.** `test_registration_outlasts_its_way_to_a_leader_and_its_wait_in_full_bodies` in `tests/membership/test_expiring_operations.py`, and
`test_receipt_of_the_last_attempt_can_take_another_attempt_to_reach_its_block` in `tests/membership/test_late_members.py`.
