# Members behind symmetric NATs could not use a public newcomer

**Found by** the simulator, as the limit of [an earlier fix](newcomer-replaces-public-node.md).

**Symptom.** The only public node was lost. All members named a new one with `--peer`, but could punch no holes, so no block registered it.

**Fix.** While no registered public node answers, an unregistered public peer forwards messages between members that cannot connect
(`network/relay.py`). Each is encrypted for its target, and shares the replay window of the direct path.

Every copy passes one uplink, so the choice of aggregators decides. Simulated on the stand-in, with five to ten nodes:

| Aggregators | Result |
|---|---|
| Four, in rotation, as with punched holes | The relay's uplink fills. Ten nodes finalize nothing in 800 s |
| One or two, kept while they answer | Members disagree for good, because a stalled aggregator sends nothing |
| The first member, and after eight stalls a second one in rotation (chosen) | The newcomer registers after 114 to 781 s in nine of nine runs, four of them with the first member down |

On real processes behind Linux routers with random ports, the chain listed all members as punchable, and the mesh stayed halted. The relay
therefore also serves a pair after four failed attempts to connect. The newcomer then registered after 99 s (one run).

An independent tester then found a regression on real processes: ten nodes that had resumed over punched holes stayed halted. Pairs that used the
relay never tried to connect again, and the relay dropped messages once its consensus account was spent. Attempts now continue, and only the relay's
queue and each member's inbound quota bound what it forwards. That script then passed (one run).

Two of four further real runs halted when only one member had the block that registers the relay, and so ignored the envelopes of the others. Nodes
now forward and answer envelopes for ten minutes after that block.

**Cost.** The relay can exceed its cap until it is registered. Release 0.2.0 neither relays nor reads relayed messages.

**Limit.** A larger mesh needs a faster relay than the stand-in's 2 kB/s. A member whose clock was set back gets no `RESYNC` through it.

**Tests.** `tests/network/test_relay.py`, and `test_public_newcomer_resumes_members_behind_symmetric_nats` in
`tests/membership/test_departure_liveness.py`.
