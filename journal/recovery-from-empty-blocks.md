# Recovery from empty blocks and slow epochs

*Simulated* figures are from `scenarios/restart-240.toml`, one run per cell. It kills all nodes after block 7, so blocks 8 to 10 are empty. A usual epoch takes 18 to 25 s.
The run id changed with genesis 6, so equal seeds of release 0.4.0 and of later rows have other draws.

## Problem

4,000 real nodes finalized nine empty blocks in the 40 minutes after a restart, the last five in 250 to 630 s each. [The trace](bugs/collapse-after-restart.md) found that each empty block made the next one worse.
240 nodes reproduce it, and also lost blocks without any fault while their epochs began to overlap.

A patch with five special cases for the two blocks after an empty one saved the first exchanges, and relapsed on two of three seeds. So did our first attempt, the second row below.

## What the relapse was

A busy node sends and receives 28 kB of parts for one epoch, and about 30 kB of other traffic in an epoch of 40 s. Parts stop at about 62 kB. A window therefore cannot carry two exchanges.
The release rule let an epoch's sketches follow the previous ones after one roofline time, 5 s. Once the pipeline was empty, two or three exchanges thus shared a window. The later epochs took the bytes for
the next delta, a quarter of the nodes lacked a slice, and views failed.

## Decisions

| Rule | Replaces |
|---|---|
| **An empty block is no evidence against a role.** It makes no part unlikely, and counts against mergers only if its residuals were new | A miss for every last merge, which stopped repairs and moved all merges after three blocks |
| **A parent confirms each lease.** The child repeats an unconfirmed one at the next block, replaces the parent after two, and repeats a lease when a handshake shows a restart | One datagram for 16 epochs |
| **The next block's inputs are requested while their account has bytes,** and the first part of a stage dates the others | Requests only below 70% of the cap, and only once half of the parts had arrived |
| **Sketches follow the previous epoch's by 0.7 of the latest epoch,** or follow its complete delta. After an empty block, only the delta counts | One roofline time |
| **After an epoch of over 1.5 planned tasks, mergers wait a whole transfer time from the block** | 0.6 of one from the latest input, which split their votes while inputs were in transit |
| **With sized tasks, deadlines use the planned duration.** A node without any slice waits for a time that depends only on the chain | Each node's samples, which included earlier waits: 158 s at the fastest of 4,000 nodes, and 284 s at the slowest (real) |
| **Deadlines grow by 1.25 per empty block beyond the third,** up to 3.05 | The same from the first, up to 8, counted by each node |

| Seconds of blocks 11 and later; **bold** is empty | Seed 11 | Seed 12 |
|---|---|---|
| Release 0.4.0 | **123, 106, 147, 117, 196, 350** | **134, 166**, 33, 98, **151, 171** |
| The first two rules, requests below the account's level, and no overlap for two blocks | 40, 40, 98, 69; 42 overruns | 38, 59, **114**, 40; 54 overruns |
| The paced release instead of those two blocks, the shared deadline, and refused leases return to the scheduled parent | 37, 37, 38, 40, 32 | 28, 53, 56, 20, 44, 33 |
| The first part dates the others | 34, 36, 37, 36, 44, 72 | 28, 45, 40, 18, 39, 24, 35, 26 |
| The longer wait of mergers | 36, 41, 33, 38, 28, 35, 34 | 29, 42, 38, 17, 38, 24, 33, 28 |

The last three rows had no overrun. In seed 12, the first views of blocks 12, 13 and 15 fail with or without the restart.

A group whose five latest tasks all took over 1.5 times the plan uses that measurement, and so does a node that runs its first task. Tasks of a fixed size keep the measured deadlines, since the chain does not know their duration.

## New seeds

Simulated at `016d7963`, one run each. A usual epoch takes about 19 s. All blocks from 11 on have a delta, except the bold one. Four seeds omit one of 20 groups in some blocks.

| Seed | Seconds of blocks 8 to 10, which are empty | Blocks 11 to 18 | Overruns |
|---|---|---|---|
| 31 | 61, 11, 11 | 34, 32, 27, 28, 22, 26, 16, 29 | 1 |
| 32 | 75, 13, 22 | 33, 40, 36, 22, 25, 21, 28, 19 | 4 |
| 33 | 59, 11, 8 | 33, 33, 28, 29, 23, 19, 22, 19 | 2 |
| 34 | 73, 11, 12 | 41, 33, 32, 23, 24, 20, 28, 22 | 5 |
| 35 | 62, 12, 12 | 41, 37, 29, 27, 24, 20, 23, 25 | 0 |
| 36 | 61, 10, 7 | 34, 35, 39, 29, 29, 29, 27, 23 | 6 |
| 37 | 80, 12, 12 | 31, 30, 27, 24, 16, 25, 23, 21 | 3 |
| 38 | 63, 11, 10 | 32, 31, 28, 46, 23, **115**, 25, 40 | 33 |

Except in seed 38, all overruns precede block 11. Public nodes then pay for the handshakes and rollback checks of all their peers.

**Seed 38 showed one more breach.** One first merge had missed a block, so its result was unlikely. That should shorten the wait for it, but the second merge then waited 45 s for the row's tasks, and its slice split
the voters. It now waits for no task. From the same state after block 15, block 16 then took 32 s, with all slices and no overrun. Requesting the unlikely result instead gave 103 s, and both together 32 s.
The other seeds were not run again.

Without the fault, seeds 31 to 35 and 38 had no empty block after the first tasks and no overrun. Their longest epoch took 37 s.

Eight further seeds ran with that fix, at `b1e4ffe1`. Every block from 11 on had a delta. **Seeds 42 and 49 miss the aim of three usual epochs, 57 s,** and seed 43 merged only 17 of 20 groups. These were not traced.

| Seed | Blocks 11 and later; the last two runs were stopped early | Overruns |
|---|---|---|
| 42 | 41, 37, 49, 50, 63, 40, 38, 33 | 7 |
| 43 | 51, 52, 44, 37, 41, 27, 34, 25 | 2 |
| 44 | 42, 42, 35, 34, 31, 27, 19, 22 | 3 |
| 45 | 34, 31, 28, 25, 21, 19, 18, 24 | 2 |
| 46 | 36, 37, 34, 31, 30, 21, 25, 18 | 0 |
| 47 | 36, 25, 24, 24, 19, 15, 18, 15 | 2 |
| 48 | 31, 37, 43, 20, 33, 18, 45 | 8 |
| 49 | 44, 60, 45, 55, 56 | 4 |

**240 real processes** (seed 41, at `5dc76ab2`, one run; nodes waited for a core 10% of the time). Blocks 8 to 10 were empty. Blocks 11 to 23 merged every update, in 25, 26, 19, 18, 19, 17, 19, 21, 17, 27, 22, 14 and 18 s.
P5 broke in block 8, at four public nodes that logged up to 110% of the cap. The other promises held. **No mesh of over 240 nodes has run with these changes.**

## What failed, or was left out

| Option | Result |
|---|---|
| No overlap for two blocks after an empty one | It only postponed the window with three exchanges |
| Staying with a substitute that refuses the lease | 57 of 780 edges of inputs had no lease three blocks later. The scheduled parent had often only started late |
| Renewing all leases after an empty block | Written first. A handshake already shows which parents have restarted |
| No limit on a heavy role's uploads for the next block | Seed 11: 33, 36, 37, 29, 34, 31, 18, 30, against the fourth row. That limit keeps aggregators under the cap in failed views, so it stays |
| With that, announcing deferred pushes and funding later epochs once the next delta is complete | 33, 35, 37, 33, 33, 39: no gain |
| Never counting an empty block against mergers | Not run. If all last merges fail at once, none would ever move. They now move after twelve empty blocks instead of five (simulated, 16 nodes) |

## Sketches three blocks ahead wait for the lock

[sketch-release.md](sketch-release.md) has since limited this wait to heavy exchanges of two rounds.

When view 0 failed among 300 simulated nodes, the fullest windows already held nearly all of their later parts, so deferring them then came too late. Those sketches now leave only once view 0 has locked the next block.

| `benchmarks/exchange_latency.py`: 1,300 nodes in 24 groups, two rounds, epochs 17 to 24, one run each | Mean epoch | Tokens/s |
|---|---|---|
| Neither rule | 14.7 s | 5,530 |
| The paced release | 14.9 s | 5,430 |
| Also the wait for the lock | 16.3 s | 4,962 |

It costs a tenth, so it applies only where it is needed: from 128 nodes on, and if the plan had to clip the reserve for failed views. That holds on the stand-in, and not for the 1.3B model.

## Why a restart still costs three empty blocks

Residuals exist only in memory. The first empty block resets them in the epoch that it assigns, three ahead. A fourth was lost whenever that block came from view 2, whose leader may omit an existing delta.
Such a leader now declares `NO_RESULTS` if it knows of none, and voters that hold a part refuse that. Only a default block still adds a fourth.

Resetting the two epochs in between would save blocks, but no time: the first task starts at the same block, and ends about when the third empty one does (median: 1 to 4 s before it, simulated).
Storing the residuals would write two model-sized arrays per epoch, 10 GB at 1.3B (calculated).
