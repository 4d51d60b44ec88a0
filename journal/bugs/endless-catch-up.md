# A returning node downloaded snapshots without end

**Found by** the campaign of [ordinary events](ordinary-events.md), seeds 2174 and 2209.

**Symptom.** A node that was 180 epochs behind had not voted 130 epochs later, although its peers sent more than the chain grew.

| Cause | Fix |
|---|---|
| After each snapshot, a newer one seemed cheaper than the deltas: stored deltas counted as missing, and the snapshot's compression is a guess | Stored deltas cost nothing, and each loaded or abandoned snapshot doubles the estimate for the next |
| Servers prefer recent deltas, and repeat only the offer for a peer's latest request, so the last chunks of a snapshot starved | Deltas are requested once the snapshot is complete |
| A lagging node's window is extended, which it took for a pause, and so it repaired old history | Repair waits for the weights while the ledger grows |
| A public node's quota for peers behind symmetric NATs counted no snapshot download, and no peer whose `Presence` had cancelled its misses | Each such peer gets twice the chain's growth |
| A node that took its symmetric NAT for a punchable one asked only nodes that it could not reach | With up to two public nodes, it asks them too until another path works |

Postponing the repair had been tried alone, but the extended window overrode that too.

Simulated, two seeds each: two newcomers behind symmetric NATs and one public node register in 24 and 26 epochs instead of 80 and 62.

**Cost.** A newcomer holds its share of the history later. A public node uses more of its cap while such peers lag.

**Open.** A downlink below the planned uplink rate queues replies beyond their timeouts, and the repeats can keep such a node behind.

**Tests.** The last four in `tests/sync/test_catch_up_rate.py`, and `tests/sync/test_sole_server.py`.
