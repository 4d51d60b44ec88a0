# An honest node trained three epochs behind

**Found by** the promise checker, in runs of 512 and of 96 real processes.

**Cause.** Violations are rare, so we measured a wider class in the simulator: evidence whose expiry time lay after the finalization
of the third later epoch. With 16 nodes, a quarter of them four times slower, nearly all such observations were valid, and the node's
own estimate of the epoch time was longer than the voters'.

**Fix.** Under protocol 2, leaders put a `PaceDeclaration` in their bodies, and the pace is the median of the latest seven. Voters let
any two or three epochs take 0.65 of it, counted from finalization. A node assumes the smaller of that pace and its own estimate.

[The earlier lease](../pace-lease.md) replaced the estimates from epoch 1 on, and changed blocks and templates. This one only adds a bound,
once three leaders have measured. The failures of that patch were not diagnosed.

Six seeds of 40 epochs, about 620 pairs of node and base each:

| Task | Seed | Outlived evidence, before | After | Seconds, before | After |
|---|---|---|---|---|---|
| 2 s | 0 | 4 | 0 | 230 | 227 |
| 2 s | 3 | 2 | 0 | 244 | 268 |
| 5 s | 1 | 30 | 0 | 293 | 327 |
| 5 s | 4 | 50 | 0 | 328 | 356 |
| 12 s | 2 | 59 | 13 | 546 | 560 |
| 12 s | 5 | 98 | 12 | 684 | 783 |

The worst remaining cases came from observations of epoch 1. Counting at most four epochs without a pace left 5 and 8 of them, in 571
and 797 s. Every run merged all 80 updates.

Shorter evidence causes more polls. In a fault-free test, one reply made a voter download an entry 0.2 s before its certificate arrived.
A voter now ignores a single claim of that epoch until the certificate is overdue.

**Open.** A run on protocol 1 has no pace; [the first epochs](first-epochs-stale-bases.md) got one later. Evidence from peers still needs one honest peer among those
asked; asking over a third of 4,000 nodes would exceed the cap.

**Test.** `tests/sync/test_pace.py`.
