# Direct exchange, and training during the votes

## Problem

The mesh needed 1.8 to 3.8 times as long as two SparseLoCo peers, although its links were 80% busy. The roofline counted
bytes sent, and hid that few of them reached the model. A node received 18 kB per epoch, but the block applied only a
12 kB delta, quantized twice. Reduce-scatter and all-gather pay off with many groups. The stand-in affords two to four.

## Direct exchange

With `G` groups, a node already holds one sketch, so receiving `R` bytes gives it `R * G / (G - 1)` bytes of delta. That
is 36 kB instead of 12 with two groups, and 23 kB with four. One attestation and one quantizer also disappear, and
groups may train different coefficients. The butterfly remains for more than `max_direct_group_count` groups.

The costs: the chain grows two to three times as fast, which makes catch-up harder (`catch-up.md`), and a member that
did not train must download its own group's whole sketch.

A slice of 18 kB cannot be sent twice within the cap, so slices travel and are stored in parts. All parts have one primary
source, and each has its own backups. A primary per part would leave 35% of the nodes short of a part when 10% withhold,
which is too many for a quorum (calculated, not run).

## Training on a proposed block

The batch depends on the leader's beacon signature, which is in the proposal. So a node knows its next task about 3 to 6 s
before the base is final. The figures below are simulated, with 32 nodes and two groups.

| | Longest task at about 15.4 s per epoch, depth 2 |
|---|---|
| Start after finalization | 10 s was measured; longer tasks were not |
| Start after the own vote | 13 s |

At depth 1, an epoch takes the task plus 12 s, of which the transfer is 11.

Training from the group's own pending sketch would remove most staleness at depth 2, and the SparseLoCo baseline does it.
It was rejected: the update would no longer replay from its base checkpoint and batch alone (P3).

Streaming a sketch in phases while the task continues gained 15% on code and 5% on synthetic data in the floating-point
screen (`transform-coding.md`). It needs an attestation per phase, and was not built.

## Payload size

Simulated under attack at depth 1 with a 6 s task, means of three seeds. Larger deltas run into the cap, and then into
view changes.

| Delta | 20 kB (4 s task) | 33 kB | 42 kB | 50 kB |
|---|---|---|---|---|
| Mean epoch | 13.2 s | 19.0 s | 28.3 s | 60.7 s |

The limit is lower in small groups, which only a real 16-node run showed: with a withholder and a joiner, its epochs
took up to 59 s, because the remaining sources had used their allowance. Simulated with two hostile nodes of 16 and six
seeds, deltas of 36, 32 and 28 kB gave mean epochs of 23.2, 17.9 and 15.1 s.

The first remedy shrank the payload only for groups below 16 nodes, and was wrong. In all six long real runs with 32
nodes and a 34 kB delta, some epochs took 46 to 54 s instead of 16, seven in a row in one run. Slow machines, restarted
members and joiners all download their group's sketch and serve nobody. Short simulations had hidden this, because such
nodes accumulate during an era. The default is now three quarters of the largest payload (`payload_share`), and the
benchmark uses 28 kB with eras of 12 epochs.

That alone made nodes of a fault-free mesh fall behind: 7 to 34 late finalizations in 60 simulated epochs of 31 nodes.
The limit on prefetching no longer took effect, so sources declined the stragglers. It now scales with the payload, as
does the part size.

## Transfer tuning

Mean simulated epoch in seconds at 64 nodes, two or three seeds. Differences below 0.3 s are noise.

| Change | Fault-free | A fifth 10x slower | Attack, uneven links | Kept |
|---|---|---|---|---|
| A late member fetches its group's sketch at once | | 17.5 to 17.1 | | Yes |
| It is also served first, since it passes the sketch on | | 17.1 to 16.7 | | Yes |
| Unsolicited requests start later | 14.2 to 13.9 | 16.5 to 15.7 | 23.3 to 22.1 | Yes |
| Backup offers are paced | 13.9 to 13.5 | 15.7 to 15.5 | 22.1 to 20.6 | Yes |
| One backup per part instead of two | 14.1 to 14.1 | 16.2 to 16.3 | 22.6 to 24.8 | No |
| Datagrams of 1,280 bytes instead of 1,000 | 13.9 to 14.4 | 15.7 to 16.3 | 22.1 to 20.9 | No |

Offering earlier changed nothing. A larger cap share for the next epoch gained 0.3 s and raised the worst node by 5 to 7 kB.
