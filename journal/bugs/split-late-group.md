# The members of a late group disagree on whether to send

**Symptom (simulated, 16 nodes in a direct exchange).** View 0 failed in an epoch whose last group attested 1.5 s before the deadline. That cost 5 s.

**Cause.** A group that attests too close to the deadline [sends nothing](../exchange-overlap.md). Each member decides that by its own estimate of a transfer, and those ranged from 3.9 to 10.5 s.
One of four sent the sketch, which reached six voters but not the leader. They voted for the template's block, and the others for the leader's proposal.

**Open.** With 20 late attestations per run, one of six seeds has one such view. A cutoff at half of a transfer instead of 0.35 only moves the boundary: another seed then has three.
The members need one decision, or the sender must reach the leader without a path from every member. Exchanges with merges are not affected.

`test_sketch_that_appears_near_the_deadline_fails_no_view` failed with the draws of `cbdf2fa3`, and passes with others. `tests/exchange/test_overlap.py` forces the disagreement in an expected failure.
