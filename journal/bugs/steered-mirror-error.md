# One mirror error ended a verification at steered data

**Found by** an independent tester of clients and connectors.

**Symptom.** `loom verify` exited in mid-replay after one status 503.

**Cause.** The outage timeout applied only to open data, and steered data opens late.

**Fix.** It also covers that opening.

**Test.** `test_verifier_waits_for_an_outage_when_it_opens_steered_data` in `tests/learning/data/test_shards.py`.
