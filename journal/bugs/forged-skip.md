# A third of the trusted keys could forge a history

**Found by** the [adversarial review](../adversarial-review.md). Six departed keys of 16 made a new client accept a false registry.

**Cause.** A [skip](../light-client.md) needed over a third of the trusted registry, and a newcomer took its target from one peer.

**Fix.** It needs over half. A node also shows the target's certificate to up to six other peers. If a third of them hold another block
for that epoch, it halves the distance, and at last follows entries, each of which needs a quorum of its parent's registry.

| Rejected | Reason |
|---|---|
| A quorum of the trusted registry | Certificates hold a bare quorum, so one new signer would prevent every skip, and joins would grow with the chain |
| A limit on the distance of a skip | A forger serves a short one, and owns the registry from there |
| Expiry of checkpoints by the clock | Blocks have no time, and a paused run would lock out every newcomer |
| Stopping at a dispute | A newcomer cannot verify the other certificate, so any two peers could stop it |

**Cost.** A skip spans the turnover of a quarter of the registry instead of half, so about 2.4 times as many are needed (calculated). Each
waits up to eight message delays beside its download. False disputes make a newcomer read more entries.

**No fix is possible** for a reader that hears only the holder of enough old keys: the forged chain is one that those members could
have produced honestly. Only a recent checkpoint excludes it.

**Tests.** `tests/chain/test_departure_trust.py`, `tests/sync/test_skip_comparison.py`.
