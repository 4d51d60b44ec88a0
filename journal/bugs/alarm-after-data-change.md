# The divergence alarm named one cause of two

**Found by** an independent tester of clients and connectors, as a lead; only a unit test showed it.

**Symptom.** A rising loss after steering to other data was called a divergence.

**Cause.** Validation keeps using the original data, which a healthy model can forget.

**Fix.** The alarm stays, because a node cannot tell the two apart, and it names both.

**Test.** `test_rising_loss_after_a_change_of_data_names_both_causes` in `tests/api/test_monitor.py`.
