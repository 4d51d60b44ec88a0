# Early sketches took failed views over the cap

**Found** by a simulation of failed views after [sketches stopped waiting for the lock](../sketch-release.md). No release had it.

**Symptom.** With 7.5 kB in two rounds among 240 nodes, two failed views made an epoch of 82 s. Eleven windows exceeded the cap, by up to 12%.

**Cause.** The sketches three blocks ahead had left before the first view failed. They added about 8 kB to the median window, and the long epoch's upkeep of paths came on top.

**Fix.** Such sketches wait for the lock again if the parts of two rounds take over 0.21 of the cap. With that wait, the same seed had an epoch of 72 s and at most 78 kB.

**Tests** in `tests/exchange/test_overlap.py`: `test_only_a_heavy_exchange_of_two_rounds_lacks_the_reserve_for_early_sketches` and
`test_sketches_leave_early_but_those_of_a_second_epoch_in_a_window_only_after_its_lock`. They check the rule. The windows themselves take eight minutes to simulate, and no test checks them.
