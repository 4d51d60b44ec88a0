# A restart recomputed the whole chain

**Found by** an independent tester of the core. After a restart late in an era, the first task of a one-node mesh took 9.8 s at epoch
938 instead of 0.5 s, and nothing was merged for 300 to 400 usual epochs.

**Cause.** The replay of the residual needs a base up to 193 epochs old, and six snapshots reach back only 160 to 191. The node then
applied every delta from epoch 0. That counted as task time, which stretched the following epochs.

**Fix.** A node retains the snapshot before its oldest such base. It loads an old base in a job of its own, which can be cancelled
and is not measured. If the snapshot is lost and the base would take over an era of deltas, it skips that replay.

**Cost.** One more snapshot on disk, for a part of each era.

**Test.** `tests/node/test_trainer.py::test_restart_late_in_an_era_applies_no_delta_of_earlier_eras`.
