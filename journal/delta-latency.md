# The last step of the delta

*Real* figures are from runs of 4,000 processes. *Alone* means simulated with `benchmarks/exchange_latency.py`. *Injected* is the same without sketches and merges, in an era with 10% departed nodes and 10% newcomers,
where 10 or 20% of the sources are late. *Trees* is an event model of the four scheduled trees, with 1% loss, 1% dead parents and 20% late sources; its figures are means of four seeds.
Unless stated, a time runs from the last slice's attestation until 80% of the nodes hold all four. Epochs of one run differ by about 0.5 s. `4461b27b` has the probes and the rejected designs.

## Problem

The delta needed 12 s (real), and 13 to 17 s in an older era. It is the last term of the [pipeline's latency](merge-latency.md), and only 4 kB per node.

| Bound (trees, without faults) | Seconds |
|---|---|
| Exact rates, no limit on children, and priority over operations | 4.9 |
| The schedule's trees with that priority | 6.7 |
| The same behind operations, as before | 10.4 |

**Two waits explained the rest.** Operations take a third of a slow relay's uplink, and a node waits for the slowest of 14 hops. And about 9% of the pushes of each slice fail somewhere above the receiver,
so 30% of the nodes need a repair. That is more than a quorum can spare, and a repair started 5.9 s after the scheduled arrival.

## Decisions

| Change | Before; after | Cost |
|---|---|---|
| **Short parts of a merged delta precede operations** | Trees: 10.9; 9.9 s. Injected, first epochs: 11.2; 10.3 s | Operations wait behind about 2 s of parts an epoch |
| **In deep trees, a part is requested three hops after its scheduled arrival,** without grace | Trees: 9.7; 7.4 s | 480 bytes per node and epoch |
| There, a source that lacks the attested result requests it at once | Trees: 7.4; 7.2 s | |
| There, the schedule ignores that a relay also sends sketches | Trees: 7.6; 7.2 s | Not measured alone |
| A parent omits a push that its child has cancelled. A late parent used to send it anyway | Not measured alone | |

| Together | Before | After |
|---|---|---|
| Alone, 4,000 nodes, one run of five epochs each: until the quorum's votes | 11.2 s | 7.7 s; 8.7 s on a slightly earlier commit |
| From the sketches' attestation to those votes | 33.8 s | 31.9 s |
| The epoch | 14.7 s | 14.2 s |
| Parts, queries and offers of the delta, per node | 4.2 kB | 4.8 kB |
| Real, epochs 12 to 26, one run each. Other changes and faster machines contribute | 12.3 s | 8.8 s |

The earlier stages lose half of the gain again, which was not traced. The second row of the first table needs the first, which makes arrivals predictable.
That is probably why earlier repairs alone [had gained nothing](merge-latency.md#what-failed).

Whole simulations of the priority and the cancelled pushes show no clear change in smaller meshes. At 64 nodes, three seeds merged 782, 701 and 688 tokens/s against 790, 724 and 688. At 200 nodes, one merged 1,336 against 1,301.
The other rules need two rounds, short parts and 16 groups. Among 16 nodes in two rounds, they lengthened the epochs of six seeds from 5.04 to 5.13 s. There, sketches that preceded operations
also delayed the mean receipt from 3.0 to 3.5 blocks (four seeds), so they need 16 groups too. Parts of the 1.3B model are never short.

## What failed

| Option | Result |
|---|---|
| A standby: each relay with a subtree of four leaves a query at a second early node, and asks it if its offer precedes the push | Trees: 9.7; 7.9 s, but only 7.1; 6.6 s beside the earlier repairs. Injected: 8.5 s with or without. It needs 0.8 paths per node |
| A notice after each push, so that a child requests a lost part at once | Trees: 9.7; 9.5 s, and no gain beside the earlier repairs. Injected: none |
| Each source has a lease at another one, which pushes unless the attestation names it as a signer | Trees: 7.1; 6.9 s. Injected, with the notices and the next row: 9.2 s against 9.0 |
| Newcomers take early parents | They join the end of the longest queues. Their median stayed at about 6.7 s (injected) |
| Newcomers inherit the edges of departed nodes | Not built. An era without churn was no faster: 8.2 s against 8.3 (injected) |
| Scheduled parents return, or are replaced less readily | Not built. A quarter of the edges end up replaced, but adopted parents deliver as early as scheduled ones |
| No deferral of the delta outside overdue windows | Alone: 7.7; 7.4 s, but the sketches lose more, and windows are 1.6 kB fuller |
| Repairs one or two seconds sooner still | Trees: 0.4 s per second, for 300 bytes each |
| Two queries instead of three; a request without a query | Trees: 0.3 s slower; no gain |
| Shallower trees; large subtrees first across slices | Trees: no gain |
| Fast nodes first, by the square of their rate | Trees: 0.2 s. False declarations would gain as much, so it was not built |
| A parity slice | Not built. It adds a quarter to the bytes, and no group holds all four slices to compute it |

I had expected churn to be the largest loss, and spent the first design on it.

## What remains

The aim was 7 s. Real deltas need 6 to 8 s if they start after the previous block, and 9 to 10.5 s if they start 3 to 7 s before it. The model shows the same with few deferred pushes.
The likely cause is that the fast nodes near the roots relay that block's certificates at the same time, but this was not isolated. Late sources cost 0.7 s, dead parents 0.4 s and loss 0.3 s (trees).

After a failed view, the next delta waits for the new window, by design. If one slice is attested seconds after the others, most nodes query for it, and a third get it by request.
