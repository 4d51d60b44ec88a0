# A migration dropped open credit

**Found by** an independent tester of the volunteer's tools.

**Symptom.** Survivors that computed 40 updates ended with credit 37.

**Cause.** Receipts follow their updates by several blocks, which a halted run never finalizes.

**Fix.** The migration credits each period without a receipt, or within its first attempt, to the members of its group. It
omits banned members and those that all recent receipts omit. Carrying the periods was rejected, because a receipt needs the
attestation of a group that may be gone.

**Cost.** This credit is unproven: a member that crashed or stopped computing just before the halt also gets it.

**Test.** `tests/chain/test_successor.py`.
