# The divergence alarm compared with an assumed loss

Found by independent testers of the clients and of history, and the developers. A falling loss raised the alarm, and a
restart ended a true one.

**Cause.** The lowest loss started at that of a uniform guess in each process.

**Fix.** The baseline is measured and stored. A first loss far above the uniform one is compared with epoch 0. An
adoption starts a new baseline. Open: a newcomer misses an earlier mild rise, and its status calls that time unknown.

**Test.** `test_high_first_loss_is_compared_with_the_initial_one`,
`test_mild_divergence_raises_the_alarm_after_a_restart` in `tests/api/test_monitor.py`.
