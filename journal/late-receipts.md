# One receipt for the members that train behind

**R**: 4,000 real processes. **S**: simulated. **C**: calculated.

## Problem

In blocks 65 to 129 of the run at `c879d71`, credit took 1,630 bytes in 11.7 operations per block, about half of a body (R). Every node receives each operation, and relays it.

| Per block (R) | Count | Bytes | Cause |
|---|---|---|---|
| First receipts | 2.85 | 680 | An era cuts each group's epochs into five periods, not four, which makes 2.5. The rest were duplicates |
| Further receipts | 6.1 | 610 | Most added one to four members |
| Proofs of registered members | 1.5 | 180 | Members that train behind sent them from 14 epochs after a period |
| Proofs of leavers | 1.3 | 160 | |

The event logs of 222 nodes and the code showed four causes.

1. Late members finished a period 2 to 25 epochs after its end, and each attempt of seven epochs got its own receipt.
2. A first receipt reached its block 6 to 12 epochs after the period's end, and the second attempt starts after 7. So all members claimed again, and that attempt's collectors built a second complete receipt.
3. Only the first attempt waited for its last claims. A later collector sent its one receipt after the first claim, and the others needed the next attempt. A timer of the previous epoch could also cut the first one short.
4. About 1% of the claims of members that keep pace were lost, which gave about 40% of the periods a further receipt.

## Options

Bytes per block at 4,000 nodes, without the leavers' proofs (C).

| Option | Bytes | Outcome |
|---|---|---|
| Periods of 64 epochs | | Breaks the promised delay |
| Late members prove each row themselves | 1,600 | Nine proofs of 122 bytes cost more than a receipt |
| List the late members in the next period's receipt | 550 | Its key proves the earlier tasks only within one offset window. A hostile signer could credit the others without running them |
| A period's key covers the previous period too | 550 | Attesters that have restarted their residual lack those results. Late in an era, only a few more than the threshold have all results |
| Receipts open the rows' commitments, without periods or attestations | 510 | A rewrite of all credit, and an omitted last update of a window would lose its credit |
| **Late members claim in one attempt** | 700 | Chosen. No rule of the chain changes but the tally's format |

## Design

- A member that was not in time for the first receipt claims in the *late attempt*: 21 to 24 epochs after a period of 32, and at once in a small mesh or without tasks. It sends a proof only after that attempt.
  Its collectors are attesters that the first receipt shows to have all results.
- A member that was in time and is not listed still claims in every attempt, and proves after two.
- Nobody claims again while a receipt that lists it is spreading. Collectors wait for the last claims of every attempt.
- The first collector gets a second copy of each claim, without the vote. That is 70 bytes from one node, where a further receipt takes 140 to and from every node.
- A tally lists a partial member in four bytes, not thirteen.
- A further receipt that adds two members' updates has the priority of a first one, and no longer waits after a full epoch. If it missed the period's expiry, ten proofs would replace it.

## Results

`benchmarks/credit_bytes.py`: 128 nodes in two groups, with the benchmark's speeds, attackers and churn, for 125 blocks (S). In every run, each honest founder that kept running got all its credit.

| Bytes; operations | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 7,394; 58 | 8,245; 64 | 7,574; 58 |
| After | 2,246; 16 | 2,781; 19 | 2,629; 18 |
| After, without the late attempt, the second copy and the check for spreading receipts | 4,120; 32 | | |
| After, without the second copy | 2,479; 19 | | |

The shorter tally alone takes the tallies of the real run from 392 to 186 bytes per block (C). These meshes overstate the gain, because their members win the draw for a proof far more often than one of 4,000.
With 64 nodes and 400 blocks, no running founder lacked the credit of a task after 70 epochs (S).

| Blocks (R) | Before: bytes; operations | After, at `64f0ea3` |
|---|---|---|
| 33 to 48 | 1,036; 8.0 | 928; 7.5 |
| 49 to 60, and to 64 before | 1,459; 11.6 | 886; 6.6 |

The later run had slow processors, a power loss and a kill of a tenth of the nodes in those blocks. It ended before a period of 32 epochs reached its late attempt.

**Cost.** A late member gets its credit about 32 epochs after the period's end; the median was about 25. That includes the tasks that it finished in time before it fell behind. If it crashes meanwhile, it must return for that credit.

## Proofs that lost their draws

The trace showed two late members without credit over 60 epochs after their periods (R). A proof needed two draws: that for routine operations, at most 4.2% per epoch among 4,000 nodes and 0.1% with full bodies,
and one that admitted about half of the provers. Open credit expires after 48 to 64 blocks, so a quarter or more of the nodes that returned after their periods had expired lost it (C). The tests had 8 nodes, which win both draws.

Each key now has a slot every 24 epochs that needs no draw. That equals the upper limit of the draw, so it adds at most as many senders again.
The test is `test_tasks_before_a_crash_do_not_expire_while_their_owner_loses_every_draw`.

## Proofs in full bodies

A proof had the lowest priority. With 12 nodes whose bodies stayed full of presences, a node that returned lost all three of its open tasks (S). It now keeps them, and no rule of the chain changed.

- Once a visit counts towards the expiry of a key's tasks, 48 blocks before it, its proof can precede receipts and joins. Two proofs per body do, or four among 4,000 nodes: the closest to expiry, and one per key.
  That is 20% and 13% of a body (C). Attendances, departures and the presences of endangered nodes stay ahead. Relays use the same order within their unchanged quotas.
- In the last 16 blocks, the owner repeats its proof without a draw. This alone saves the tasks of an owner whose slots were lost (S).

My first version matched a proof to a row by its window. Windows overlap, so two proofs that were already applied kept both positions, and 108 of 110 provers got nothing. A proof must now open the row's commitment.

**Limit.** 48 full bodies hold 96 such proofs, or 192 among 4,000 nodes. Attackers that compute their tasks and delay their own proofs compete for them, with one proof per task.
A larger share would let them displace joins. [A later rule of the chain](bugs/credit-expires-in-full-bodies.md) closed this. The tests are in `membership/test_expiring_operations.py`.

## What remains

- A first receipt has 168 bytes of key, signature and attestation, which makes 420 per block. Only the rewrite above removes the attestation.
- It lands a median of 9 epochs after its period, not within the 7 of `count_credit_delay_epochs`. So the oldest task of a period waits about 41 epochs (R, before this change).
  Release 0.3.0 promised 39, so that and the late members' delay are bugs. [Both were fixed later](bugs/credit-over-39-epochs.md).
- I expected the late members to fill the table of open credit. Present owners level off at about 80 kB. What grows is the rows of keys that never return, by 100 bytes per block, and the commitments that those keep, by 450:
  about 0.45 MB in 830 blocks (C, from 129 real ones). Keeping fewer commitments would forfeit the last tasks of a node that does return.

At first a tally could repeat a member's index, and `count_listed_updates` counted each repetition. So a hostile first collector could credit only itself with a receipt that ranked almost as high as the second collector's,
and relays held that one back for an attempt (from the code). The chain now refuses a tally that lists an update twice. An index may still recur in disjoint ranges, as that of a member with a gap in its results does.
