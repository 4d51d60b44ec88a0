# An observer gave no remedy for an earlier run

**Found by** a review of the open bugs.

**Symptom.** A request for `/runs/` got a bare 404. While `--keep-history` was incomplete, it got 503 with the false claim that the node had asked its peers.

**Cause.** The route assumed a member.

**Fix.** An observer answers 404, says that it stores no earlier run, and refers to a member. Serving those runs needs a replica for each frozen format, and stays open.

**Test.** `test_observer_refers_a_request_for_the_predecessor_to_a_member` in `tests/cli/test_observe.py`.
