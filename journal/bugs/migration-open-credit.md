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

## Members that have just crashed

A member that crashed in the last two or three epochs has no miss yet, and was credited for them. So was one that sent heartbeats but had stopped
computing. The chain is the same whether such a member ran its tasks or not, so no rule over the chain is right for both: only its result differs.

| Option | Outcome |
|---|---|
| Credit up to the last heartbeat, and archive the rest | Still credits a live member that is too slow or lacks its data, for up to a period |
| **Archive every task that a proof can credit** | Chosen. Credit then always proves that its owner had the result |

**Fix (protocol 2).** The migration itself credits no such task. Each member proves its own in the successor, from its retired store. About 16
do so per epoch, which bounds a leader's traffic. In a large mesh a member could leave before its turn, so a leaver takes none, and waits for
that credit.

Tasks of protocol 1 keep the first rule, also for absent members, who lost them in a migration within eight epochs of the upgrade. So does a
task whose [commitment](missing-commitments.md) had not reached the chain, for members without a miss. No proof exists for either.

An independent tester of the fix migrated an epoch 40 before a member's last, which then had credit 9 for 12 tasks: it had dropped their results once
the discarded blocks credited them. A store now keeps every result, at about 120 bytes per epoch (calculated).

**Cost.** Open credit appears in the successor's first blocks instead of its genesis. A member that loses its store, or never runs the successor,
forfeits its open credit, as it does in a run without a migration: up to five epochs with 16 nodes, and 39 with 4,000.

**Tests.** `tests/chain/test_open_credit.py`, with an expected failure for unprovable tasks, and `tests/membership/test_late_credit.py`. Three tests had required unproven credit for provable
tasks. The model in `tests/chain/test_successor.py` now proves them and compares exact totals, and the two others use tasks without a commitment.

## Tasks without a commitment

**Fix (protocol 3).** A migration credits nothing without a proof, and the expected failure is gone. An honest member loses the open tasks that
have no commitment: those whose [commitment](missing-commitments.md) no block holds yet, and those of protocol 1 whose period has no receipt.
See [the table of open credit](../open-credit-table.md).
