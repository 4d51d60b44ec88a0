# A node reported the loss of placeholder weights

**Found by** an independent tester of clients and connectors.

**Symptom.** A follower of a finished successor showed loss 6.92 for good, and its peer 2.58.

**Cause.** A finished state counted as caught up, although the weights had yet to arrive.

**Fix.** Such a node is syncing until it has them.

**Test.** `test_finished_successor_is_not_caught_up_without_its_weights` in `tests/node/test_status_reporter.py`.
