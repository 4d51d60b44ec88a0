# Catching up inside the traffic cap

A node that is behind must download faster than the chain grows, from peers whose uplinks are 80% busy and whose traffic
is capped. All figures are simulated at 15.4 kbit/s, one seed each.

## Polls carry no data

At first, poll replies carried ledger entries. A lagging node polled about ten times a second, received the same entries
again and again, and used up every server's budget: 28 of 200 fault seeds never recovered. Now a poll returns only an
epoch, and each entry is fetched once, like a blob. That left 6 of 200.

## Serving in idle time

Seconds until a joiner's weights are within one epoch of the mesh, and the bytes that it received until it registered:

| Change | 8 nodes, 40 epochs behind | 16 nodes, 60 behind | 64 nodes, 40 behind |
|---|---|---|---|
| Short timeouts; busy servers decline | over 1,500 s | over 1,500 s, 5.7 MB | 423 s, 1.7 MB |
| Requests queue behind the exchange and wait a whole latency | 1,387 s, 2.6 MB | 898 s, 2.6 MB | 169 s, 0.9 MB |
| One request per peer instead of one per two | 479 s, 1.5 MB | 810 s, 2.5 MB | 120 s, 0.9 MB |

We had guessed that quick timeouts would find idle peers. They discarded half of the download, because the exchange
pre-empts every transfer.

## Many joiners at once

With equal shares, six observers of a four-node mesh all fell behind for ever. Each attempt below had twelve joiners on
four nodes with small slices.

| Option | Outcome |
|---|---|
| All servers prefer the lowest key | Nobody joins: the others' requests exhaust the quota of unregistered peers |
| The others also back off exponentially | All join in 1,231 s |
| Registration within a few epochs of the tip, not two | 752 s |
| The first three ranks share the queue | Nobody joins in 1,000 s |
| Later ranks use only an empty queue, and back off longer in a small mesh (chosen) | About 1,000 s |

The last option is slower there than the third, but with five joiners on 24 nodes it raised the supply from 3.8 to 4.5 kB
per node and epoch, and from 3.9 to 5.8 kB with uneven links and NAT.

Preference created an attack: a registered node that kept requesting slices blocked a joiner completely. Nodes with
current heartbeats now use another budget. Under `drain_servers` on a tenth of 32 nodes, the joiner then needed 828 s,
against 162 s without the attack.

## The limit of that design

A newcomer needs 13 kB per epoch of the chain, up to the 5 MB of a snapshot. At 30% churn an hour, with 60% of the returns
on empty disks, a long chain needs 4.3 kB per node in a 17 s epoch, and 9 kB in a 35 s epoch. The first is at the supply
and the second is above it.

Registered nodes after about three hours of 30% churn, with 5 MB checkpoints:

| Mesh | One preferred node | Ranks, two requests per peer and a growing entry window (measured together) |
|---|---|---|
| 32 even nodes, 600 epochs | 26, with 6 still syncing | 30, with 2 |
| 48 uneven nodes, a quarter behind NAT, 330 epochs | 35, with 15 still syncing | 44, with 4; the mean epoch grew from 35 to 39 s |

The median catch-up takes 4 to 6 minutes and the longest took an hour. Above the supply the registry shrinks: at 90%
churn an hour, earlier versions fell from 32 nodes to 13 and 14, and one of them lost its quorum. A smaller `payload_bytes` leaves more of the cap for serving; we did
not measure that. Smaller snapshots would remove the cause.

## Subscriptions instead of requests

With 128 real nodes at 30% churn an hour, that design lost 57 registrations in 370 epochs. A request named its blob
before the server knew whether it had budget, so blobs waited at servers that could not send them, and refusals cost
traffic. Now a server offers capacity and the requester then picks the blobs. Offers, requests, subscriptions and tickets
add 7% to the replies.

| Change | Before | After |
|---|---|---|
| Snapshot in 4 kB chunks, real learner: DEFLATE | 5.39 MB | 2.13 MB |
| bz2 instead | | 1.75 MB |
| Byte planes and DEFLATE | | 1.56 MB |
| Grid values as integers, then byte planes (chosen) | | 1.39 MB |
| A snapshot every 4 epochs, not 32 (computed) | 16 deltas after it | 2 |
| Duplicate requests after three measured reply times, not a fixed time | 316 kB duplicated | 48 kB |
| Outbound-only nodes serve (48 uneven nodes, median resync in three spans of 100 epochs) | 537, 868, 993 s | 350, 594, 823 s |
| Servers fill 78% of the cap, not 70% | 520, 901, 1,313 s | 350, 594, 823 s |
| 86% instead | | 301, 460, 647 s, but two nodes exceeded the cap. We use 80% |
| Order by the requester's start epoch, not by arrival (12 joiners on 4 nodes; together with the reply times) | over 1,500 s | 400 s |

We did not build differences against an old disk: every weight changes in every epoch, and deltas already are that
difference.

Faults found on the way:

- Fast servers exceeded the cap by up to 2%. They filled their window early, and then votes and parts in flight arrived.
  Serving now reserves 12% for control messages, and the exchange and the servers count each other's bytes in flight. In
  three overloaded runs the second change cut the windows above 75 kB from 7 to 2, and the largest from 81.0 to 75.9 kB.
- Guaranteed batches ran back to back and starved the exchange, so joiners of a four-node mesh fell behind again. They
  now pre-empt at most 30% of the uplink. Of 30 seeds with 12 joiners and 3 kB deltas, 2 still need over 1,000 s.
- A tenth of the nodes running `drain_servers` made ten epochs in a row take 50 to 68 s. A smaller urgent budget made it
  worse: the attackers took all of it, and 15 honest nodes fell behind. An allowance per requester gave 20 to 21 s.
- A slow epoch renewed the serving budget, which kept epochs slow and let them use two caps. Ending that cost supply: with
  the other cap fixes, 48 uneven nodes hold 41 to 42 registrations where they held 45 to 48.
- Lowering a server's budget after each slow epoch (additive increase, multiplicative decrease) shortened 40 epochs from
  48 to 34 s with ten empty disks among 31 nodes, but fewer nodes had returned by epoch 160: 6 against 9. Not adopted.

The remaining cause is the plan. On uneven links the fast nodes already send up to their cap, so each served byte moves
to a slow link; longer epochs then bring more departures per epoch. A smaller payload removes that feedback. To
measure it, we stopped the third real run at epoch 149, with 126 nodes registered, and restarted it with 16 kB.

## Three nodes that did not recover

- Recovery seed 244 (at `9368794`): a task spanned a 57 s pause, which raised the latency estimate to 143 s. A node that
  is behind takes no new samples, so its timeouts stayed eight times too long, while a `drain_servers` node took 96% of the
  replies. Catch-up timeouts are now bounded by the plan. In seed 225 the same estimate let a node train on a stale base.
- Seed 251: a node with a sixth of the typical uplink queued polls faster than it sent them, and forgot each nonce before
  the reply.
- A founder of four missed one delta, then sent 53 kB in that epoch while a joiner synced, filled its window and was
  evicted. A node that is behind now makes no offers. We did not reproduce the eviction in 30 simulated seeds, but in 17
  the joiner was not registered after 600 s. Now, with direct exchange too, all 30 take under 190 s.

## Old deltas

Back-filling everything costs each newcomer the whole history. `experiments/history_redundancy.py` models one delta on
96 nodes, 13 of them hostile, for 20,000 node lifetimes:

| Scheme | Deltas transferred per lifetime | Times unreadable |
|---|---|---|
| Every node (computed) | 96 | |
| 4, 6 and 8 replicas | 5.4, 7.7, 10.0 | 99, 3, 0 |
| 4 of 16 shards, repaired at 12 | 7.0 | 0 |
| 8 of 28 shards, repaired at 20 | 6.0 | 0 |

Erasure codes need 30 to 40% less repair, but under every scheme repair grows with the chain, and so outgrows a fixed cap.
Only recomputation does not: P3 makes every delta a function of the ledger and the public data. With that as the
guarantee, we chose replicas, because the chain's digests verify a replica but not a shard.

The ledger still grows for every newcomer. Starting from a state snapshot would need a state root in the block, and
entries cannot be recomputed, so they would need repair too. We estimated a gain of 3 to 5 times, and did not build it.

## Nodes that never became live

With real processes, one of ten empty disks had returned after 7 minutes. I expected a shortage of supply. A timeline per
node showed that most bytes went to nodes that had already finished: they had used up their urgent allowance, needed 12
refusals and 30 s to fall back to batches, and so stayed two to five epochs behind for ever.

| Change, cumulative | Ten of 31 lose their disks at epoch 4: last return | At epoch 40 | 16 nodes with churn: catch-ups in 330 epochs |
|---|---|---|---|
| Before | 1,561 s | Two not back after 2,500 s | |
| Subscribe after two refusals; spare batches use no allowance; one order for all (measured together) | 396 s | 901 s | |
| Nodes far behind answer no polls; the early window below | | 731 s | 6 |
| An empty disk no longer pre-empts a half-finished snapshot; entries precede blobs | 406 s | 761 s | 11 |
| Batches fill 78% of the cap, not 72%. Not adopted: vote retries need that room | 391 s | 706 s | 12 |

The real run now has six back after 7 minutes and all after 9.5. The 4.5 minutes of `099b3cc`, with its smaller deltas,
remain out of reach: the 21 servers supply about 50 kB/s. By calculation, waiting nodes that served each other would halve
the last return and leave the mean unchanged, so I did not build that.

Entries first exposed consensus seed 551. Votes filled the uplinks of four nodes, and two servers supplied 1.0 kB/s to a
chain that grew by 0.9. A larger share of the uplink changed nothing, because batches ranked below votes. After about 50
epochs of waiting they now rank equally in a mesh below six nodes, and the seed recovers by epoch 97.

## A node's own download under a strict cap

A node on a slow uplink repeated requests that were still in its own queue, and received 96 kB for a 42 kB delta.
`sync/allowance.py` now counts bytes from their request. A node that holds a commit certificate but has a full window
starts its next window early, where it had waited 42 s for a renewal.

Starting that window at once, and despite open requests, took recovery seed 160 from 95 to 82 kB, still above the cap. It
also caused four violations in a one-group run, which I did not diagnose, so it was not adopted. That seed is over the cap
before its commit certificate arrives.

## Joining from a chain state

I considered a state root in the block or the ticket, with old entries back-filled, and rejected it. Entries cannot be
recomputed, and P1 needs f + 1 copies of each, so at least a third of the newcomers must download the ledger anyway.
Back-filling makes that a race: at 3 to 6 kB of repair traffic per epoch, 10,000 entries of the 1M model take longer than a
node stays. The mesh would keep running while it lost blocks.

At 1.3B the ledger stays below 40% of the snapshot for 30,000 epochs, but verification takes
25 minutes or more. With 270,000 accounts an entry took 1,723 ms, because each join
scanned all accounts; an incremental index made it 340 ms. Two threads gained nothing on the signatures.

I reconsidered it with measurements. If every newcomer back-fills the ledger, a state root shortens the wait for the first
vote but leaves the demand unchanged. 24 nodes supply at most 82 MB an hour, and 30% churn needs about seven downloads, so
by calculation a download above 12 MB cannot be sustained in either design. Only storing each old entry on a few nodes
removes that limit. It needs a state root, repair of entries and a weaker P1 for blocks, and is not built.

## Where a join on a long chain spent its time

I expected the supply to be the limit. A timeline showed the ledger stopped at one epoch for 100 to 250 s at a time, while
most servers had no subscriber. Only a verified entry restarted the joiner's traffic window. The entries after a missing one
filled that window, which then blocked the request for the missing one.

Seconds until the ledger is verified, with `benchmarks/simulated_join.py`, one seed:

| Change, cumulative | 31 nodes, 3,000 epochs, a tenth run `corrupt_data` | 64 uneven nodes, 10,000 epochs |
|---|---|---|
| Before | 718 | 1,453 |
| Each downloaded entry restarts the window | 260 | About 580 |
| Late entries are requested again first, after 3 reply times instead of 16 | 252 | Not measured alone |
| An invalid entry discards its server's other unverified ones | 252 | Not measured alone |
| Entries travel without four digests, which saves 18%, and requests name more of them | 196 | 441 |

The third change gained nothing against this adversary. It bounds the cost of a server that sends many invalid entries to
one round trip. Without an adversary, three seeds at 3,000 epochs went from 376, 398 and 631 s to 189, 221 and 197 s, and
the first vote from 562, 585 and 840 s to 468, 515 and 479 s. The vote gains less, because the stalls had earned the
joiner its guaranteed share.

Ten empty disks among 31 gained nothing (1,736 and 1,722 s). Servers already use about 53 of the 58 kB at which batches
stop. Three quarters of the bytes are snapshots, and a fifth are the deltas finalized during each download.

Granting the full guaranteed share at once took one joiner from 468 to 315 s, and its epochs from 13.8 to 15.0 s. It does
not raise the sustained supply, and I did not test it against P5 under faults, so it is not adopted.

The README had said that high churn ends at about 1,000 epochs. Four hours of 30% churn on 24 nodes now keep 22 to 25
registered from epoch 3,000, and fall to 18 from epoch 10,000. The benchmark repeats four deltas, so it is valid only where a
node chooses the snapshot: with three groups at epoch 70, it reported a false 1,143 s for ten empty disks.

## The last epochs of a catch-up

With one group and 3 kB deltas, votes fill the uplinks, and a part takes as long as an epoch. A joiner of seven nodes at
epoch 8, on 16 seeds:

| Change | No vote within 400 s | Slowest of the others |
|---|---|---|
| Neither | 7 | 330 s |
| Requests are urgent up to a lag of 30% of the cap, not only two epochs | 9 | 213 s |
| A leader that has served an urgent request idles for two part times (chosen) | 0 | 103 s |
| Both | 0 | 103 s |

The wider urgent range gains nothing in this case. In an earlier series, one part time of idling left 4 of 16 without a vote.

Ten real nodes that returned 7 epochs behind were slow, and one finalized nothing for 84 s. I suspected that the oldest part
was requested last. It is, but requesting it first gained nothing in 14 runs. Nodes wait for their turn, and 87% of the served
bytes are needed; `87412a3` is as slow (339 to 516 s for the last node, against 264 to 592 s).

A single node did lose time. Once evicted, it got urgent replies only in idle time, cancelled them after 4 s, and fell behind
again. Seconds to the tip for one of 32 nodes, about nine epochs behind, with two groups on 16 seeds:

| Change | Mean | Worst |
|---|---|---|
| Before | 92 | 149 |
| Subscribe after a timeout too | 90 | 155 |
| Short replies go ahead of the exchange | 93 | 149 |
| Evicted accounts get the priority of registered ones | 76 | 125 |
| The last two (chosen) | 65 | 99 |

## Evidence that a base is current

The arrival time of a commit certificate was the first evidence. Deferred and delayed certificates then let nodes train
up to 21 epochs behind. Now a node counts only its own vote in a certificate, or replies to its own poll that carry an
age. Two corrections followed from seeds: after a pause, a late vote can complete a second certificate of an old epoch;
and an outage inflates the latency estimate, so the bound uses the lowest of the last 16.

## A deadlock between two serving rules

Simulated `consensus` seed 200912 halted for good. A small mesh serves one download at a time, and a paused mesh serves only
voters. A joiner held the one slot but got no bytes, so the voter that could end the pause got none either. Deferred downloads
now hold no slot, and the seed recovers. Its epoch still takes 10 minutes and exceeds the cap, because the voter lacks 57 epochs.

## Rebuilt on the resolver

The sections above describe subscriptions and batches, which one chunk transfer and one budget have replaced. See also
[light-client.md](light-client.md) and [history-replicas.md](history-replicas.md). Figures are simulated, one seed each. Other
parts of the protocol changed between some rows.

| Fault of the first version | Change | Before | After |
|---|---|---|---|
| At 5% loss, one lost request blocked the ledger for 27 s | Entries and recent deltas are served ahead of idle time, with short timeouts | A joiner of 8 nodes was 16 epochs behind after 320 s | Registered within 80 s |
| Twelve joiners of four nodes all followed the ledger | The order covers every stream, and a small mesh admits one download | 4.4 MB of requests and refusals for 0.4 MB of chunks | 1.7 MB of chunks |
| Idle time was too little for 24 even nodes | A guaranteed share of the uplink | 2.5 kB/s from 12 nodes | 7 kB/s from 24 |
| With one group, votes starved that share | It then has the votes' priority | Not registered after 560 s | 25 s |
| The budget counted the lag from the tip, which moves during a resync | Count from the window's start | Stuck 7 epochs behind for good | Finishes |
| Only verified epochs funded a download, so a full window could not fetch the entry that would fund it | The peers' median claim funds it | Stuck at epoch 31 of 55 | Finishes |
| Downloads took a server's whole window, and a bare quorum stalled for 190 s | They leave half of a delta, and pause while an epoch is overdue | 10 windows over the cap | None |

Raising the guaranteed share from 15% to 25% gained little: 680 s against 640 s for a 3.3 MB snapshot on 24 nodes. Leaving a whole
delta of the budget kept three returning nodes 11 epochs behind. Restarting the last few requests of a download cancelled chunks
in flight, and was removed.

## Busy and drained servers

On home links, the quotas of most public nodes fill their whole budget, although they use about half of it. Nodes behind a
symmetric NAT reach no others, so they got nothing. Entries and recent deltas may now take 8.5% of the cap ahead of the exchange.
Their older deltas get that share too, and a longer send queue. Of six such nodes that fell behind together among 48, the first
then returned after 600 s, and the others were still behind. Smaller quotas on public nodes are the next step. Giving the share
to all downloads did not speed up other joiners.

| Attack | Before | Change | After |
|---|---|---|---|
| A voter keeps requesting one slice (32 nodes) | 48 windows over the cap | Limits per window for voters | 1, as without the attack |
| An account holds the only slot with one query per epoch | No join in 120 epochs | Unused capacity adds slots | 10 epochs |

On `benchmark-64.toml` (four seeds, 80 epochs), the share and the voters' limits changed nothing beyond the spread between seeds.

## Serving the shortest download first

In `scenarios/benchmark-16.toml`, one of six simulated seeds shrinks from 16 registered nodes to 6 and halts. I guessed
that the servers share their bytes among too many downloads, and tried three changes together: the node that lacks the
fewest deltas goes first, a node behind a symmetric NAT precedes the others at public servers, and a server whose budget
is spent adds no slots.

| Server | Registered at the end of up to 1,350 epochs, seeds 1 to 6 | 64 nodes, 400 epochs |
|---|---|---|
| Order by the first request (kept) | 6 (halted), 15, 14, 15, 15, 14 | 62 |
| Shortest download first | 9 (halted), 14, 15, 15, 13, 14 | 64 |

The same seed halted, so the changes were not adopted. Both variants ran on `f0ba5be` with leases for a task's base.
The runs show two other limits:

- A newcomer behind a symmetric NAT reaches only the few public nodes. It gets about 10 to 30 kB per epoch, so a snapshot
  takes hundreds of epochs, and it may then need a second one. Every run of 16 nodes ended with such a node unfinished.
- Late in the halted run, newcomers read the ledger from epoch 1 at one or two entries per epoch. Probably too few of the
  keys that they trusted remained for a skip; I did not confirm that.
