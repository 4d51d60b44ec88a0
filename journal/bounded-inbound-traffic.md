# Bounding what others send to one node

**Problem.** 4,000 real nodes exceeded the cap in 428 node-epochs, with up to 107 kB, and 10,000 simulated ones with up to
215 kB. A node can stop sending, but these bytes were received. All figures below are simulated, under the attack mix of
docs/simulator.md, from one seed unless stated. Bytes are sent plus received.

## Votes

I expected the view change to be the cost. It is not: a silent leader added 2.7 kB to the worst of 4,000 nodes. The cost
was in phases whose votes come slowly or never suffice. Every voter repeated its vote, every second time to the same
aggregators, and every new vote caused reports from three aggregators to three parents.

`benchmarks/consensus_phase.py` reproduces it as "slow prepare". 4,000 nodes, 5 seeds; each row adds one change.

| Variant | Worst node | Mean | Last vote to 80% of the nodes |
|---|---|---|---|
| Pushed retries | 52.1 kB | 5.8 kB | 12.2 s |
| Aggregators request what they lack, within their own window; at most 6 reports; later flood requests | 34.6 kB | 5.0 kB | 11.4 s |
| No report below 70% of a range's share | 31.7 kB | 4.5 kB | 9.8 s |
| At most 4 reports (rejected, and absent from the next rows) | 27.6 kB | 5.1 kB | 13.0 s |
| An upper aggregator updates one parent instead of three | 23.7 kB | 4.9 kB | 10.1 s |
| The first retry replaces only the roots; retries stop at 66% of the cap instead of 72%; 8-byte tags | 19.3 kB | 3.5 kB | 10.2 s |

At 10,000 nodes the worst node went from 96 kB to 30 kB. The benchmark has no send limit, so these figures include copies
of the certificate and requests that a node with a full window would not send.

In the whole simulator, I dropped 36% of the prepare votes in two views. The worst node's consensus bytes fell from 51 kB
to 28 kB at 4,000 nodes, and its epoch from 90 kB to 72 kB. That includes eight disjoint sectors of aggregators for the
votes of views 0 to 2, instead of five.

Not built: acknowledgements, because a hostile aggregator would acknowledge and then censor; and disjoint roles for
heartbeats, credit and attestations, because those arrive early, so the upload limit already makes room for them.

With tasks of 180 s, a restarted root timed out alone and sent 11.7 kB of requests in one epoch. An aggregator that is far
from its share and gains nothing now asks only two members until one answers: 5.0 kB.

Outbound-only voters still push their retries, because a request may not pass their NAT.

## Registrations

Every waiting joiner sent a `Join` and a ticket proof to the next leader. A lottery needs the number of joiners, which
nobody knows, and feedback from full blocks comes three epochs after a burst. A tree of relays with a quota per edge
needs no count. The leader of 10,000 nodes received at most 24 kB of submissions of all kinds. With 64 joiners waiting
on 64 nodes, a block admits about two, as before. The entry relays still receive two `Join`s per joiner, spread evenly.

Hostile nodes can exhaust the quotas with valid `Presence` operations. The chain bounds the number of honest authors of
those, so they also write to the leader by lottery.

A clean leave was sent once, to one leader. The two entry relays now repeat it. Of 40 leaves among 16 nodes, 7 never
reached the chain before, and none after.

## The body

At 10,000 nodes, 30% churn an hour is up to 7 kB of `Join`s per epoch, and the whole body had 3.8 kB. It now has 9.9 kB,
and the planner takes that from the payload. One such message would need 5 s per hop, so it travels in parts of 2.5 kB.

The first attempt had an epoch of 38 s. The prefetch limit held the body back, and nodes then asked relays that lacked
it too: 3.5 kB of requests and refusals sent per node. Bodies are now exempt from that limit, and are not pursued before
they can have spread.

## Why 10,000 nodes are slower

A certificate's bitmap grows with `n`, and a flood takes about 20 transmissions of it in sequence. Prepare and commit
take 7.5 s and 5.7 s at 4,000 nodes, and 13.1 s and 9.1 s at 10,000, of which aggregation is only 3.5 s and 2.7 s. A slow
prepare has a random bitmap that does not compress, and takes 17.8 s. The body shares the uplinks with both.

## Whole runs

30 epochs under attack and churn, one seed each.

| Nodes | Commit | Settings | Median epoch | Violations | Worst window |
|---|---|---|---|---|---|
| 10,000 | `8a6bf15` | 4 groups, default payload, 2 s tasks | 30.4 s | 0 | 78.6 kB |
| 4,000 | `1877374` | 2 groups, `payload_share = 1` | 17.4 s | 1 | 85.6 kB |
| 4,000 | `1ef589d` | The same | 17.6 s | 0 | 72.0 kB |

The run with 215 kB and a median of 42.7 s had the largest payload and 7 s tasks, and I did not repeat those settings.
At 10,000 nodes, about 60 joiners were waiting at a time from epoch 20 on, and a block with a body admitted 14 to 20. Two
large bodies can fall in one window, which leaves little margin.

The violation at 4,000 nodes was a joiner whose window had started before its finalization. The prefetch limit counted
only the bytes after it.
