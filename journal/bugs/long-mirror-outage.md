# A long mirror outage stopped nodes, and a slow mirror was never left

**Found by** an independent tester of the connectors.

**Symptom.** Nodes whose only mirror was down stopped following after 64 deltas of the others. Reads stayed at a first mirror that took
seconds each, although the second was fast.

**Cause.** Every fourth delta needs a new shared batch, and a node fetched those of 64 steps. Only an error demoted a mirror.

**Fix.** Under protocol 2, the batches of steps 12 to 267 repeat. They only estimate K-FAC's factors, and no weight is trained on them. A node
fetches all of them at its start, and keeps each in a file, since task data replaces the blocks of the mirror cache. Reads that average over 0.5 s demote
their mirror like a timeout, but behind no mirror that has failed in the last ten minutes.

| Rejected | Reason |
|---|---|
| A longer prefetch | It only moves the limit |
| Batches from peers | Their proofs take 8 to 16 KiB per sequence, which exceeds the stand-in's cap |

**Cost.** 48 more batches at a node's first start: about 9 MB from the mirror, 7 MB on disk and 15 MB of memory at 1.3B parameters (calculated).
While the first mirror stays slow, a backup that never answers delays reads by 20 s every ten minutes. Checkpoints differ from those of earlier commits of protocol 2 from step 268 on.

**Limit.** The frozen rules of protocol 1 take new batches, so such a run must upgrade. That case is a strict expected failure. A node that starts for the first time needs a mirror.

**Tests.** `test_deltas_apply_during_a_mirror_outage_of_over_64_epochs` in `tests/learning/test_learner.py`; those of shared batches and slow
mirrors in `tests/learning/data/test_shards.py`.
