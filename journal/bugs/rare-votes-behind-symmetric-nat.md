# Members behind symmetric NATs voted rarely

**Found by** the campaign of [ordinary events](ordinary-events.md), seeds 2061, 2242 and 2320.

**Symptom.** With one public node among 16, the three members behind symmetric NATs cast 16 of 60 possible votes (simulated).

| Cause | Fix |
|---|---|
| A subscription to the only broadcast source was lost, and never repeated. The node asked for each commit certificate, and the reply made the source seem active | A node with under three sources renews a subscription with its first overdue status. Alone, that gave 36 of 60 |
| The other members finalize epochs faster than the public node's uplink serves these. [Slow epochs](chain-outruns-downloads.md) began after twelve epochs of lag, and ended with it | While such members outnumber the one or two public nodes, every epoch lasts four deltas on the planned uplink. It follows from the chain, so it needs no message |

**Cost.** With short tasks, epochs of such a mesh took 16 s instead of 12 to 13. Two or three members that declare a symmetric NAT can cause that
until a further node is public. Meshes of one group send no deltas, and keep their pace.

**Tests.** The last two in `tests/sync/test_sole_server.py`.
