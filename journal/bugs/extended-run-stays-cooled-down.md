# An extended run trained at a rate near zero

**Found by** an independent tester who read the code.

**Cause.** `training.cooldown_end_epoch` took precedence over the final epoch, and steering cannot change it. All epochs that `--final-epoch` added came after the cooldown.

**Fix (protocol 4).** If steering postpones or removes the end that the genesis plans, the decay follows the new end, as in a run without that setting. An earlier end leaves the cooldown as it is.

**Test.** `test_extension_of_the_run_moves_its_cooldown` in `tests/chain/test_steering.py`.
