# Requests for old weights could starve the replay of a delta

**Found by** reading the code.

**Cause.** Both share one time budget. A request for weights slept for the current debt and then ran. The replay polled until there
was no debt, which steady requests prevent.

**Fix.** The replay too waits only for the debt that it first saw.

**Test.** `test_requests_for_old_weights_do_not_starve_the_replay` in `tests/api/test_old_epoch_requests.py`.
