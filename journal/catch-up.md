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

## The limit that remains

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

## Evidence that a base is current

The arrival time of a commit certificate was the first evidence. Deferred and delayed certificates then let nodes train
up to 21 epochs behind. Now a node counts only its own vote in a certificate, or replies to its own poll that carry an
age. Two corrections followed from seeds: after a pause, a late vote can complete a second certificate of an old epoch;
and an outage inflates the latency estimate, so the bound uses the lowest of the last 16.
