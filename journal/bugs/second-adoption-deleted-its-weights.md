# A second adoption deleted the weights that it had just obtained

**Found by** an independent tester, on real processes.

**Symptom.** Each node obtained the weights, declared them, and obtained them again in the next block.

**Cause.** They were stored with a state whose epoch was the source epoch. For that state the first adoption was the upcoming one, so the same call pruned the new snapshot.

**Fix.** That write prunes nothing. The next ordinary snapshot prunes with the true state.

**Test.** `test_weights_of_a_second_adoption_stay_stored` in `tests/node/test_steering_inputs.py`.
