# One traffic budget

All figures are simulated, on the stand-in with its cap of 81 kB.

## Problem

Several modules compared their own counters with shares of the cap, and slow epochs renewed the allowance. No argument
showed that the sum stayed under the cap.

## Decision

One `TrafficBudget` sets aside the bytes that a node's roles make others send, and then serves accounts in order of
priority. Only a finalization or a pause of twelve usual epochs adds bytes.

| Option | Result |
|---|---|
| Transport never spends bytes that are set aside | The argument has no exception. At 64 nodes with withholders: 9 violations, mean epoch 30.2 s |
| Transport may spend up to the real limit | 3 violations, 24.7 s, on the same seed. Kept |
| Exchange also leaves half the headroom free, and pays for excess inbound bytes | 5 of 24 fault seeds exceeded the cap and one timed out, against 8. The worst window rose from 134 to 274 kB. Rejected |

## Failed views

Each row drops all prepare certificates of one epoch for that many rounds, at 64 nodes with one seed.

| Failed rounds | Worst window, public links | Home links |
|---|---|---|
| 1 | Not run | 78 kB |
| 2 | 53 kB | 113 kB |
| 3 | 67 kB | Not run |

## Open

A window starts at the commit certificate, but P5 counts until the node's own finalization. A node that waits for one part
can therefore spend two windows in one epoch: 93 kB after a restart of all nodes.

The budget cannot limit what a public node receives. In a slow epoch, lookups, challenges and polls from the nodes behind
NAT add 10 to 30 kB that no quota covers. A half partition of 110 s cost one public node 139 kB. Senders need a shared
limit per public receiver. At 1.3B parameters these bytes are a negligible share of the cap (calculated).
