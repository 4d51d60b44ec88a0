# Each request for credit verified all late proofs

**Found by** the developers, from the code.

**Symptom.** In a finished run, every request to `/v1/credits` or `/v1/overview` archived all open tasks and verified every stored proof, on the
one thread that serves the API's reads.

**Fix.** The routes keep the result until the stored proofs change.

**Cost.** One more state in memory.

**Test.** `test_requests_verify_late_proofs_only_once_they_change` in `tests/api/test_late_proofs.py`.
