# The size of a body, and bursts of presences

**S**: simulated. **R**: 4,000 real processes. **C**: calculated.

## Does a body keep up?

`benchmarks/churn.py` ran 100 nodes for 192 epochs, with 63 restarts and six bans (S). Scaled to 4,000 nodes, a departure needs 277 bytes. Receipts, attendances, evidence and
the joins of banned attackers add 1,320 per block. That makes 2,500 bytes for epochs of 13 s, 3,150 for 20 s and 3,600 for 25 s (C). A body held 2,760, and 5% of that is lost to
hostile leaders and packing. Beyond about 18 s, returning nodes would have waited without bound, since joins precede them.

| Option | Outcome |
|---|---|
| **3,700 bytes** | Chosen. The byte table counts a body as three quarters full; counting it whole would refuse a payload of 6 kB |
| One signature for a `Join` and its admission | 50 of 324 bytes. The admission id derived from that signature, so it was [built only later](operation-bytes.md) |
| A leaver proves its tasks once, after the last | Built. It had sent about three proofs of 122 bytes |
| One receipt per collector and attempt, and the second collector waits | Built. Blocks had 5.5 receipts, of which two were a period's first (R) |

Blocks 20 to 43 of a real run with epochs of 21 s held 2.7 kB on average: 1,150 bytes of joins, 850 of receipts, 430 of presences, 200 of proofs and 170 of attendances. A quarter of them were full.

## The backlog

That run went on to block 133. From block 50 on, receipts for late claims took 1.0 to 1.7 kB, and most bodies were full. Authors repeated what waited, relays had forgotten it, and
it spread again. By block 96, a mean node sent 10.5 kB of operations per epoch, 3.7 kB of it to repair bodies. Epochs grew from 21 s to 45, which brought more churn per block (R). My estimate
above had assumed one further receipt per period; there were three to five.

| Change | Alone |
|---|---|
| One receipt per collector and attempt, and fewer changes of the parent | Not measured; that run preceded both |
| A node holds an operation that still applies for twelve epochs, and forwards no repetition or new version of it | One copy per node in a test of 24 nodes that withholds it for eight blocks (S) |
| The three roots together admit one body per epoch, not 1.5 | No effect with 45 presences offered per epoch to 130 nodes: 4.7 kB per node before, 4.8 after (S, one seed) |
| After an epoch with 85% of a body, further receipts wait, and proofs and profiles halve their probability | Not measured |

With all of them, a second run had epochs of 18.5 s up to block 50, and 22 to 26 s up to block 128 (R; other parts had changed too). A node sent 4.3 kB of operations per epoch at first, up to 8.7 kB
while the bodies were full, and 5.3 kB afterwards. Subscriptions fell from 135 bytes per epoch to 31 to 51.

- **Receipts are still 40% of a body,** about ten per block: one for nearly every attempt of each period, because a quarter of the members train far behind.
- **Full bodies exceed the relays' guarantee.** Their 90th percentile stays at 12 kB, so they drop pushes, and up to 2.8 kB per node return as repairs of the body. With a guarantee of 20% of the window
  instead of 16%, the median share of nodes that requested fell from 41% to 30%, but the mean node sent 6% more (S, 130 nodes, one seed). It was not adopted.
- Above about 25 s per epoch, churn alone fills the bodies (C).

## The burst of presences

Once full windows dropped heartbeats, attendances missed 15 to 35% of the nodes. Presences then filled every quota: full relays sent 12 kB of them per window, and the run collapsed (R).

| Cause | Change |
|---|---|
| One miss exempted a pending change of profile from its rate limit, and made it urgent | Only three misses do |
| Every node with three misses sent one, although the next attendance clears most | About 16 are drawn per epoch. From five misses on, all send |
| From epochs of 21 s on, nodes expected witnesses, and so sent at two misses | Above 200 nodes, witnesses need longer epochs: 104 s from 500 on. Churn leaves a tenth of the registry absent only then (C) |
| Each epoch had two or three attendances of 250 to 550 bytes | The roots submit further apart. A long one that only cancels misses must clear a suspect |
| A leader named waiting presences that nobody else held | Those travel in the outline, up to half a hop's bytes |

These were found by reading the code beside the run's ledger, and changed together with the causes of the lost heartbeats. The next run had 1 to 18 presences per block, and missed under 5% of the nodes.

**Cost.** Attackers that miss heartbeats on purpose can make an honest suspect wait until its fifth miss. That leaves seven blocks for its `Presence` instead of nine. The
[bound on honest evictions](eviction-time.md#honest-evictions) includes that.

Hostile attendances and departures used to take most of a body at 1,000 nodes. With the larger body, and without the attendances that clear no suspect, they take under half.
Attackers that collect three misses first can still get theirs included.

Only 60% of the blocks held an attendance, which [slowed the evictions](eviction-time.md).
