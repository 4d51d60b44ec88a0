# Deadlines that a whole group shares

These rules apply to tasks of a fixed size. [exchange-overlap.md](exchange-overlap.md) has those for sized tasks.

## Problem

With tasks of 30 to 180 s on home links, blocks merged 20 to 96% of the updates. `benchmarks/epoch_time.py` showed
three causes. All figures are simulated, with one run per seed. Other mechanisms changed between the runs.

1. Each node derived its deadlines from its own task time. Fast mergers signed without a slow group up to 100 s before
   slow mergers did.
2. A task that started after its predecessor was final was never signed. The slowest group finishes with exactly a
   threshold of members, so it had no margin: only 4 to 7 of 16 members signed the next task.
3. Fast groups sent their next sketches early. Holders then had too few bytes left to repair the slow group's parts. We
   inferred this from the effect of the fix.

## Decisions

**A deadline follows the previous block and the group's attestations**, which all members observe alike. A group that
may still be training gets one task time, and more in proportion to the updates at stake. Once it is known to have
finished, only transfer times count. A source that lacks its result announces the part, so its children ask others.

**A task is signed whenever its epoch is still open.** The signature matters only if the epoch is not final, and then the
base was at most two epochs behind throughout.

**Epochs do not overlap if a task takes over 3.5 roofline times.**

| Seeds 0 to 7 of `home_long_tasks`, up to 32 epochs; each row adds to the previous | Merged, % |
|---|---|
| Before | 94, 76, 74, 84, 96, 93, 63, stall |
| Shared deadlines and announcements | 98, 87, stall, 96, 98, 95, 88, stall |
| A budget that closes the exchange at 56 kB | 97, 92, 17, 83, stall, stall, 93, stall |
| Late tasks signed; default blocks | 96, 93, stall, 94, 84, 46, 100, stall |
| No overlap | 100, 99, stall, 100, 100, 91, 100, stall |

The last step alone raised seeds 9 and 10 of `long_tasks` from 80 and 84% to over 90%. One of that family's first 24 seeds
still fails. The two stalls have tasks of 180 s. Control traffic and path upkeep then take most of a public node's window.

## What failed

| Option | Result |
|---|---|
| A wait of up to five tasks for any missing part | A lost part cost four tasks |
| Task samples without an upper bound | Short tasks included the wait for votes, and the second round ended before the first |
| Announcing deferred pushes, with no reserve for neighbors | 18 to 22 s instead of 25 s at 192 nodes and 12 kB, but a stall at 512 nodes |

## What remains

The median epoch did not improve. At 512 nodes it takes 14 s with 6 kB, 17 s with 8 kB and 25 s with 12 kB. With 12 kB a
node sends 26 kB per epoch, of which 14 kB are parts, 3 kB repair requests and 3 kB path upkeep. Fast sources defer their
sketches to the next window, so the stages run in sequence. Slow uplinks are 80% busy, and fast ones 40%.

`uneven-links-with-joiners.toml` merged between 62 and 93% as unrelated code changed. Its quorum needs the slowest
uplinks, whose last parts arrive after the views have ended.
