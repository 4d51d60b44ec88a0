# The client called the proof of a lagging observer invalid

**Found by** an independent tester.

**Symptom.** A long-lived `MeshClient` raised `ChainError` for an honest observer that was catching up from a backup.

**Cause.** A proof ends at the server's tip. The client waited until the server had the verified epoch, but then judged the proof from before the wait.

**Fix.** It fetches the proof again after the wait, three times in all.

**Cost.** A false proof takes two more requests to refute.

**Test.** `test_client_repeats_a_proof_from_a_node_that_was_catching_up` in `tests/api/test_client.py`.
