# The status did not name a missing public node

**Found by** an independent tester, as a lead.

**Symptom.** A mesh whose public nodes had stopped advised its volunteers to wait, or said that no action was needed.

**Cause.** The status considered only whether any datagram had arrived.

**Fix.** If every registered public node is silent in a stall, it says so and names the remedy.

**Test.** `test_status_names_the_missing_public_node` in `tests/membership/test_departure_liveness.py`.
