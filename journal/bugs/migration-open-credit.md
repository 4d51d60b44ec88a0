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

## Proofs of 4,000 members took 250 epochs

A proof has about 90 bytes, so 4,000 fill about 100 bodies, and only 16 members sent one per epoch (calculated).

| Option | Bytes for 4,000 members (calculated) |
|---|---|
| Short signatures and node ids | 204 kB, where 39 bodies hold 144 kB |
| Half-aggregated Schnorr signatures | 140 kB, which leaves no room for other operations |
| One proof per row, with the node ids of its partners | 36 kB. A second migration assigns new ids, and a replay would then credit other keys |
| **One proof per row, with a tag of four bytes per partner** | 44 kB with two rows per group |

**Fix (protocol 4).** In a successor with at least 256 provers among its founders, each sends its proof to one public owner of its row during the first 16 epochs.
That collector verifies them, and lists their owners in its own proof. It needs no further trust, since whoever knows a result can already sign a proof for any key.
The groups submit in turn from epoch 20 to 35. From epoch 40 on, the members that this missed prove separately.

**Cost.** A path to the collector per member, and about 2.7 kB per body for 16 blocks (calculated). A stopped or hostile collector delays its row to the separate proofs.
Only six simulated nodes have run this, with a lowered threshold.

**Tests.** `test_joint_proof_credits_the_listed_owners_of_an_inherited_row_once` and `test_groups_of_a_large_successor_prove_their_inherited_tasks_jointly`.
