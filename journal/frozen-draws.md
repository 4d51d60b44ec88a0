# Draws that a leader cannot steer

**Problem.** A leader knew its beacon value before it chose the heartbeats in its block, and missed heartbeats filtered
the next leader draw. In simulation, 12 hostile nodes of 120 passed the lead among themselves and evicted honest nodes
until they held a quorum.

**Chosen.** Every draw uses the registry of 16 blocks earlier, shuffled and cut before departed nodes are deleted.
Heartbeats filter nothing. `tests/chain/test_draws.py` lets colluders try 16 attendances at each of their turns for 150
epochs; the sequence of leaders equals that of a chain without them. The price is that a dead node keeps its turns until
it is evicted.

| Option | Outcome |
|---|---|
| Two snapshots that swap every 16 epochs | Rejected on paper: newcomers wait up to 32 epochs, and a list of changes is as small |
| Leaders drawn among public nodes | Built first. With 80% behind NAT and all attackers public, 10% of the nodes lead 36% of the epochs (calculated) |
| Count a miss only under a leader that is new to the last eight | Rejected on paper: it slows every eviction. The chain counts every miss, and checks the leaders at the eviction |
| Ignore an attendance older than the latest counted one | Built first. A hostile leader that published late made the next honest attendance stale, so misses were not consecutive. Any heartbeat since the first miss now cancels the count |

## The threshold after departures

Deleting after the cut lets hostile candidates choose which of them stay, so the threshold counts all of them as
remaining. Cutting 64 attesters first and deleting afterwards would instead leave no group able to attest for 16 epochs.
Computed on the real state transition, after 2,500 of 4,000 nodes left in one block (a 559 B operation):

| Era | Groups | Threshold | Smallest group |
|---|---|---|---|
| Before | 64 | 30 | 61 |
| Drawn in that block | 24 | 44 | 54 |
| 16 blocks later | 32 | 25 | 46 |

## What a coalition still chooses

- A leader can withhold its block, which gives one other beacon value.
- When an era is about to end, its own departures can select among a few end epochs and group counts. That multiplies
  the forgery probability by the number of variants. It was not measured; the threshold assumes 15% hostile nodes, not 10%.
- Roles that use one whole order of the public nodes (vote aggregators, registration relays) shift when a node leaves.
  They affect delay only.

## The beacon value is revealed at the parent's lock

A leader publishes its template once it has locked the parent, before the parent's commit certificate. Checked by reading:

- **No fork.** A template names no parent, and its beacon signature covers only the run and the epoch. Each voter builds the block on its own finalized parent.
- **No ban.** The vote log permits one template per epoch, whichever parent is committed. A proposal is another topic, and waits for the commit certificate.
- **More seeds, within the slack.** The leader forwards the lock before its template, so the parent is usually decided. But attackers that withhold a prepare
  certificate until its view ends can learn the next value and still replace the parent. That looks one honest value ahead and no further, because the value after it
  waits for the parent's commit. If it always succeeded, the `1 / (1 - 2c)` seeds of a share `c` of controlled views would be squared: 2.0 at 15%, 9 at a third,
  and the allowed 16 at 37.5% (calculated). Waiting for the commit would put the template's broadcast on the critical path of every epoch.
- **A second veto on the audits.** Their rate had no such slack, so the sample [no longer depends on the parent](bugs/parent-redraws-audit-sample.md).
