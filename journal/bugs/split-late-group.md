# The members of a late group disagreed on whether to send

**Found by** a simulated test of 16 nodes in a direct exchange.

**Symptom.** View 0 failed in an epoch whose last group attested 1.5 s before the deadline. That cost 5 s.

**Cause.** A group that attests too close to the deadline [sends nothing](../exchange-overlap.md). Each member decides that by its own estimate of a transfer, and those ranged from 3.9 to 10.5 s.
One of four sent the sketch, which reached six voters but not the leader. They voted for the template's block, and the others for the leader's proposal.

**Fix.** The leader decides. A voter that receives a sketch after its own cutoff waits until a proposal without it would have arrived, and accepts that proposal. Without one, it votes for the whole delta.
Moving the cutoff had only moved the boundary.

| Simulated: four seeds with twelve late attestations each, and one member that always sends | Failed views | Other epochs that merge the late group |
|---|---|---|
| Before | 9 | 8 to 11 s |
| After | 0 | 7 to 12 s, mostly 11 |

**Cost.** About 2 s in such an epoch. A leader can omit a sketch that appeared within about a third of a transfer time of the deadline.

**Test.** `test_late_sketch_that_only_one_member_sends_fails_no_view` in `tests/exchange/test_overlap.py`.
