# The status of an expired account showed no credit

**Found by** an independent tester of the core.

**Symptom.** The status and the metrics showed 0, and `/v1/credits` 16.

**Cause.** The status read only accounts with an id.

**Fix.** It also reads expired accounts.

**Test.** `test_status_shows_the_credit_of_an_expired_account` in `tests/node/test_status_reporter.py`.
