# A pause used up the run

**Found by** an independent tester of steering.

**Symptom.** A paused run finished with 11 of 80 epochs trained, and could not resume.

**Cause.** The end and the learning rate followed the number of blocks.

**Fix.** Under protocol 2 both count epochs with tasks. `EpochSettings.final_epoch` holds the offset when it is not zero, so
the bytes of protocol 1 stay. Moving `final_epoch` with each empty block was rejected: a value signed during a pause would
depend on when it is submitted. Under protocol 1, `submit` refuses to pause a run with an end.

**Cost.** A run whose first era is provisional lasts up to about 16 blocks longer.

**Test.** `tests/chain/test_steering.py`.
