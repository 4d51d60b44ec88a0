# Task sizes by group

## Problem

In [the run of 512 processes](real-speedup.md), tasks filled 53% of the time. A group attests when its 23rd honest member
of 42 has finished, and the slowest group paces the mesh. With equal processors, the same simulated mesh filled 97%.

## Choice

With `mesh.task_seconds`, each group's task suits its member of rank `1.15 * threshold` by declared speed, or its median
member if that is slower. Before, all groups had the size that suited the registry's lower quartile. Hostile members can hold
the deciding rank of a depleted group, so no task falls below half of the quartile's size.

## Measurements

Simulated, `scenarios/benchmark-512.toml`, 6 kB, 110 epochs, one seed each, with `benchmarks/epoch_time.py`. Founders
declared their speeds in the genesis. A fixed task's time is that at the mean speed; a group's is that of its deciding member.

| Groups | Speed sigma | Task | Mean epoch | Merged |
|---|---|---|---|---|
| 12 | 0 | Fixed, 12 s | 12.4 s | 100% |
| 12 | 0.5 | Fixed, 7 s | 13.2 s | 100% |
| 12 | 0.5 | Fixed, 10 s | 15.9 s | 98.9% |
| 8 | 0.5 | Fixed, 10 s | 13.8 s | 99.5% |
| 12 | 0.5 | By group, 13 s; 15 s | 17.3 s; 17.8 s | 98.6%; 97.3% |
| 10 | 0.5 | By group, 14 s | 15.7 s | 99.2% |
| 8 | 0.5 | By group, 13 s; 15 s | 14.3 s; 16.8 s | 99.3%; 98.9% |

Tokens were counted only in a later pair with 12 groups: 1,721 per second with fixed tasks of 10 s, and 1,731 with 14 s by group.
Both runs exceeded the cap, as did two of the table. **We expected a gain of 15 to 35%, and measured none.** The benchmark
scenarios therefore keep fixed sizes.

In one timeline, a group was missing in about every third epoch, and each miss cost 10 s. Our guess is that members which
started a task late did not sign it. They now sign while the epoch is open; the comparison has not been repeated since.

## Not built

Dealing the members to the groups by speed would make the groups equal. By our estimate, the heavier tail of the hostile count
raises the threshold by one or two, which takes half of the gain.
