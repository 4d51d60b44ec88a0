# A lease for P4, not merged

## Problem

The [evidence that a base is current](base-evidence.md) rests on each node's own estimate of the epoch time, and an estimate
that is too long breaks P4.

## Tried

`experiments/pace_lease.patch` applies near commit `a5c7901`. Leaders declare an epoch time, the chain takes a low quantile,
and voters delay their commit votes to keep it. A finalized block then bounds the time of the next three, without an estimate.

With it, 14 protocol tests failed, where the whole suite had had 10 failures shortly before. The new ones concerned templates,
credit after a restart, joining, and the cap in two regression scenarios. We did not find the causes, so it is not merged.

## The protocol without it

Simulated, 24 new seeds per family from 200000. `many_groups` did not run. No seed broke P1 to P4.

| Family | Seeds over the cap | Without progress | Stalled | With an honest eviction |
|---|---|---|---|---|
| `consensus`, `recovery`, `staggered` | 0 | 0 | 0 | 0 |
| `mixed` | 1 | 0 | 0 | 0 |
| `long_tasks` | 3 | 1 | 0 | 0 |
| `outage` | 6 | 0 | 0 | 0 |
| `home` | 10 | 0 | 0 | 0 |
| `home_long_tasks` | 20 | 9 | 7 | 1 |
