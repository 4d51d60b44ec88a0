# A client answered with a cached epoch after its node's migration

**Found by** an independent tester. `fetch_credits()` returned epoch 60 as the latest, although the run had reached 90 and the node ran its successor.

**Cause.** The client took the maximum of the successor's latest epoch and its own verified one.

**Fix.** Each request for the latest epoch also checks the run id that the URL serves, and raises `ChainError` for another.

**Cost.** One small request per call.

**Tests.** `test_client_refuses_a_node_that_has_continued_in_another_run` in `tests/api/test_client.py`.
