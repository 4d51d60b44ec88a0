# A default block bounds failed views

All figures are simulated, on the stand-in with home links, an 8 kB payload and a cap of 81 kB. A tenth of the nodes is
hostile and public. The budget and the exchange changed at the same time, so only adjacent rows compare.

## Problem

Each hostile leader could fail one round of votes, and the cap covered one. A bound of 1e-6 needs five. At 24 nodes, three
failed rounds took 99 and 102 kB.

## Decision

Cheaper views cannot suffice, since each leader can also publish a body. The number of leaders is bounded instead. Local
timers open three views with leaders. One timeout certificate then starts a view without one, in which a node votes for
its lock or for the default block. The rules for votes and locks are unchanged, and so is their model.

The default block has no beacon value, so three hostile leaders in a row (1e-3) know one more outcome of a draw. It has no
operations either, so timeouts grow after such blocks.

Each row makes every leader of one epoch equivocate and withhold votes, at 64 nodes. It gives the worst window from that
epoch on, averaged over the seeds.

| Step | Worst window | Seeds over the cap |
|---|---|---|
| The default block | 88 kB | 7 of 8 |
| Aggregators acknowledge every retry, and retries outlast a timeout | 94 kB | 7 of 8 |
| Bulk accounts close first; the core has two children; a second proposal is not relayed; two copies per aggregate | 92 kB | 7 of 8 |
| The last two reverted; views 1 and 2 repeat a vote once; acknowledgements from the third retry | 73 kB | 0 of 8 |
| Proposals omit three hashes; fewer partial aggregates; a repeated vote is answered | 67 kB | 1 of 8, in the next epoch |

Leaders that withhold their bodies give 69 kB, and 0 of 8. At 256 nodes, equivocators give 80 kB, and 2 of 8 (82 and 97 kB).

## What failed

- Not relaying the second proposal of an equivocator. It saved about 12 kB at the core, but the split votes were then
  repeated until their view expired, which cost as much.
- Leaders that stay silent while their own vote is for the latest block. At a bare quorum the epoch then needed the default
  block, which evicts nobody. The third leader now proposes operations without a delta.

Rejected without a measurement: voting for the default block on a timer alone. That vote is binding, so a third of the nodes
with early timers would discard an epoch.

## A bare quorum

Honest nodes stop until exactly a quorum votes. The last votes came from nodes whose broadcast sources were all down or
hostile: they learned of each certificate up to 150 s late, although their votes reached honest aggregators. An aggregator now
answers a repeated vote with the certificate that ends it, and the voter subscribes to it.

| 30 nodes | Stalled for 600 s | Mean epoch | Worst window, mean |
|---|---|---|---|
| Before | 1 of 5 | 58 s | 133 kB |
| After | 0 of 8 | 40 s | 87 kB |

At 16 nodes, 2 of 16 seeds still stall. In one, two voters lack a third public peer to confirm their tip. In the other, a
voter that is three epochs behind does not catch up from the only honest public node.

Eight later seeds with two withholding public nodes, one honest public node and exactly a quorum had no stall in ten epochs each. Their slowest
epochs took 20 to 144 s.

### Slow epochs at a bare quorum are open

In three traced epochs of 71 to 110 s, a prepare certificate reached some voters only after they had opened a later view or timed out.
Without their commit votes the round is lost, and its timeout certificate needs the latest of eleven timers, up to 40 s after the first.
Votes that first go to stopped or hostile aggregators arrive 10 s late, and a voter behind a symmetric NAT got a certificate 30 s late.

| Attempt, on eight seeds of ten epochs | Slowest epoch | Epochs over 60 s |
|---|---|---|
| Unchanged | 110 s | 4 |
| A node with a lock signs a timeout as soon as over a third have | 110 s | 4 |
| Also, votes go to four aggregators at once in later views and while many nodes are absent | 143 s | 3 |

Neither was kept. `tests/consensus/test_bare_quorum.py` is an expected failure.

## Open

- An attacker that withholds a prepare certificate, and releases it to a quarter of the voters at the right moment, can fail
  further rounds. The previous rules permitted that too. No test bed behavior does it. Relaying a late certificate at once,
  but locking on it only after a delay, should let an honest leader end the attack. [That was built later](bugs/withheld-certificates.md).
- Votes still concentrate on public nodes: one role in a range of 32 takes 4.6 kB per phase.
- Chained votes are not built.
