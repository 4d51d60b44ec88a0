# A migration dropped open credit

**Found by** an independent tester of the volunteer's tools.

**Symptom.** Survivors that computed 40 updates ended with credit 37.

**Cause.** Receipts follow their updates by several blocks, which a halted run never finalizes.

**Fix.** The migration credits each period without a receipt, or within its first attempt, to the members of its group. It
omits banned members and those that all recent receipts omit. Carrying the periods was rejected, because a receipt needs the
attestation of a group that may be gone.

**Cost.** This credit is unproven: a member that crashed or stopped computing just before the halt also gets it.

**Test.** `tests/chain/test_successor.py`.

## Absent members

An independent tester killed a member eight epochs before a migration, and it got 16 credits for at most 15 tasks. Under protocol 2, a
member with a miss, or one that has left, now gets nothing unproven: its tasks are [archived](archived-credit.md).

**Still open.** A member that crashed in the last two or three epochs has no miss yet, and is credited for them. Archiving every open task
would be exact, but the members whose disks are lost, the usual reason for a migration, would then forfeit up to 39 epochs of work.

**Tests.** `tests/chain/test_archived_credit.py`, with an expected failure for the remainder.
