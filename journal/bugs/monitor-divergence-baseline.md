# The divergence alarm compared with an assumed loss

Found by independent testers of the clients and of history, and the developers. A falling loss raised the alarm, and a
restart ended a true one.

**Cause.** The lowest loss started at that of a uniform guess in each process.

**Fix.** The baseline is measured and stored. A first loss above the uniform one is compared with epoch 0; a margin of 20%
there hid a divergence after an adoption, as a further tester found. An
adoption starts a new baseline. A newcomer [asks its peers](divergence-before-first-start.md) about earlier losses.

**Test.** `test_first_loss_slightly_above_uniform_does_not_hide_a_divergence`,
`test_high_first_loss_is_compared_with_the_initial_one`,
`test_mild_divergence_raises_the_alarm_after_a_restart` in `tests/api/test_monitor.py`.
