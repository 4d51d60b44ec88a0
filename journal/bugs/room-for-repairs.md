# Full windows failed the views that would have ended them

**Found by** the fault campaigns and by independent testers: outages, slow links and catch-up exceeded the cap and emptied blocks.

**Cause.** A dump of all nodes in failed views showed voters that lacked a few parts, while their windows, or those of the holders,
were at the exchange's closing level. The bytes had gone to parts of the epoch after the next, to downloads (up to 25 kB per server),
and to a payload whose usual window was already 40 kB. A whole round then failed, which cost another 25 kB.

**Fix.**

- Parts of later epochs wait once a window holds 45% of the cap.
- A server gives downloads a seventh of the cap per epoch, and leaves a fifth for repairs once it has spent its quota.
- Genesis version 4 bounds the default payload by about a tenth of the cap. Version 3 keeps its plan, which its run id includes.

The worst window per allowance in kB, against a cap of 81.4 (simulated, one run each). Each column adds a change.

| Run | Before | [Fewer polls](repeated-poll-rounds.md) | Later parts wait | Payload, reserve | Limit on downloads |
|---|---|---|---|---|---|
| `outage` 15 | 85 | 78 | 79 | 69 | Not run |
| `outage` 22 | 83 | 81 | 78 | 54 | Not run |
| `outage` 23 | 91 | 73 | Not run | 74 | 63 |
| Four of 14 disks lost | 83 | 78 | 81 | 67 | 68 |
| `churn-outruns-eviction` | 88 | Not run | 85 | 60 | Not run |
| `uneven-links-with-joiners` | 106 | 91 | 84 | 76 | 80 |
| Its merged share | 55% | 83% | 57% | 100% | 98% |

A fifth of slow nodes now lengthens the epoch 1.07 times, from 1.26.

**Cost.** The stand-in's payload falls from 11,911 to 7,932 bytes up to 128 nodes, and is unchanged from 512. The fault-free epoch of
40 simulated nodes falls from 7.4 to 6.1 s. `loom demo` with 12 real processes ends at a loss of 2.060 instead of 1.827 (bigram
baseline: 2.488), with a median epoch of 1.7 instead of 2.0 s; one run each. Downloads from few servers take more epochs.

**Rejected.** A `payload_share` of 0.45 gives a similar payload at 32 nodes, but cuts that of 512 nodes to a third. Preferring public
nodes and neighbors as witnesses of the tip did not lower the worst window of a pause.

**Open.** On home links, a pause of ten epochs still costs a public node 63 to 104 kB, mostly in votes, polls and lookups. So do three
failed rounds. Seeds of `uneven-links-with-joiners` reach 70 to 90 kB.

**Tests.** The former expected failures in `tests/consensus/test_liveness.py`, `tests/sync/test_serving.py`,
`tests/exchange/test_exchange.py` and `tests/testbed/simulator/test_timeline.py`.
