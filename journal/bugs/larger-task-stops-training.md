# A much larger task stopped training

**Found by** an independent tester of steering.

**Symptom.** After a change from 200 to 50,000 sequences, no update was merged in 98 epochs.

**Cause.** Deadlines followed the old size. Each task was cancelled before it could be measured.

**Fix.** A task that more than doubles is measured anew, like the first. Scaling the samples was rejected, because those of
short tasks are mostly latency.

**Cost.** None.

**Test.** `tests/node/test_steered_training.py`.
