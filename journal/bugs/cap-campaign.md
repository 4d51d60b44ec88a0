# What still exceeds the traffic cap

Simulated, on seeds from 8000, with [half the payload behind NAT](payload-behind-nat.md) and before the last fixes to relays and view timers.
No seed stalled, forked or evicted an honest node. The goal of 24 seeds per family without an overrun was not met.

| Family | Seeds | Over the cap of 81.4 kB | Under 90% merged |
|---|---|---|---|
| `recovery`, `staggered` | 11 each | 0; an earlier `staggered` seed has 83 kB | 0 |
| `consensus` | 11 | 0 | 1 |
| `outage` | 12 | 1 (88 kB) | 0 |
| `mixed` | 11 | 1 (87 kB) | 0 |
| `long_tasks` | 11 | 1 (100 kB) | 0 |
| `home` | 14 | 2 (91 and 108 kB) | 0 |
| `home_long_tasks` | 14 | 6 (86 to 340 kB) | 3 |
| `many_groups` | 1 | 0 | 0 |

The `consensus` and `home` seeds that failed pass on the final code, whose draws differ.

| Cause | Example |
|---|---|
| A pause just too short for a renewal, and then a failed round | `outage` 8007, `mixed` 8007 |
| Founders repeat their polls, because confirmations of checkpoint 0 expire before a third has answered | `staggered` 8001 |
| Epochs of over 400 s behind NAT, while a group is late or below its threshold | `home_long_tasks` 8004 |
| An attacker keeps requesting below the flood quota: up to 95 kB in one long epoch | `home_long_tasks` 8003 and 8007 |

Such requests probably also close the victim's accounts: seed 8007 merges only 60% of its updates, from 32% before these fixes. Leaving a
peer that ignores throttles out of the budget was not tried.

## Later seeds

| Family | Code and seeds | Over the cap |
|---|---|---|
| `home` | 16 at `17c4de2`, 10 at `9e5a461` | 8021 (96 kB) |
| `long_tasks` | 11 at `17c4de2` | 8009 (102 kB) |
| `mixed` | 14 at `17c4de2`, 49 at `316cd38` | 8007 (87 kB), which has 80.6 kB with later draws |

Each family has an expected failure in `tests/testbed/simulator/test_campaign.py`. That of `mixed` is seed 8007 with a pause of 42 s instead of
35 s (83 kB). No fix was tried: these windows hold a minute or more of failed views, whose votes are never refused.

## Uneven links with joiners

Seed 49 of `scenarios/regressions/uneven-links-with-joiners.toml` merged 93% of its updates before the changes to the traffic, and 79% after
them. It had been selected for its overrun, and other seeds show no regression. Each block without a delta costs 7 points in its 14 epochs.

| Seeds 49 to 60 | Merged, mean | Without seed 49 | Under 90% | Over the cap |
|---|---|---|---|---|
| `6e23057` | 96.6% | 97.0% | Seed 58 (86%) | Seed 51 (85.0 kB) |
| `dd63720` | 96.2% | 97.8% | Seed 49 (79%) | Seeds 49, 50 and 59 (82.1, 81.6 and 81.4 kB) |

Seed 49 keeps the cap and its progress since [servers open fewer slots](starved-downloads.md), which may be due to new draws alone.
`tests/testbed/simulator/test_timeline.py` checks both.

## With the exposure and the senders' limits

The expected failures of `long_tasks` and `mixed` [keep the cap](../cap-margins.md), with their seeds and timing unchanged. The campaign was not repeated.
