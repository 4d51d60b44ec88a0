# The CPU time of a node at a registry of 4,000

## Problem

With 4,000 real processes (commit `008352e`), a machine spent about 0.7 s per node and epoch, the test bed included. Of the `py-spy` samples of ten event loops, 45%
built the vote tree and the broadcast ranking, and 16% were the collection of cycles. A test machine runs eight nodes per core at four to
seven times the true speed. Its nodes finalize together, so 10 ms of work at that moment can delay a relay by 0.3 to 0.6 s of emulated time (calculated).

The aim was 0.12 s. **We reached it at 256 nodes, but not at 4,000.**

## Tools

| Command | Measures |
|---|---|
| `python -m benchmarks.registry_cpu scenarios/benchmark-4000.toml` | The steps that grow with the registry, with real BLS and cold CPU caches. It takes 15 s |
| `python -m benchmarks.node_cpu record`, then `replay` | Whole nodes, each alone in a process, on the datagrams of a simulation. The simulator's own profile hides all work that its nodes share |
| The event `usage` | A real node's CPU and disk time, after each finalization |

## What each change gains

Milliseconds per call at 4,000 nodes, from `registry_cpu`: the median of three alternating runs on a busy EPYC machine. Runs differ by up to 30%.

| Step | Calls per epoch | Before | After | Change |
|---|---|---|---|---|
| Vote tree | 2 | 19.8 | 6.2 | Masks of integers, and one array of ranks |
| Broadcast ranking, now two trees | 1 | 15.2 | 7.5 | Arrays without stable sorts |
| Certificate of a quorum | 2 | 12.1 | 8.9 | Subtract the absent keys from a cached sum |
| Attendance | 2 or 3 | 14.5 | 3.2 | The same. Gossip applies them about 11 times, and now verifies each once |
| State transition | 1 | 9.7 | 4.8 | Profiles as arrays, which each state inherits; one account index for many states |
| State root | 1 | 3.8 | 2.5 | Registries compare by identity |
| Peer table | 1 | 2.6 | 0.6 | Sorted insertion |
| Draws | 1 | 3.2 | 2.6 | |
| Collection of cycles | 1, now 1/8 | 11.7 | 6.4 | Every eighth epoch or minute, and fewer cached trees |
| Sum per epoch (calculated) | | 146 | 57 | |
| Trees of the delta | Per era | 288 | 134 | No calls in the inner loop. A rotation of any merger also rebuilt them; now only one of the last round does |

Old and new code gave equal vote trees for 150 random registries, equal relay trees for 200, and equal schedules for 40.

Not measured alone: cancelled timers no longer wake the process (17 of 46 expiries per epoch at 1,000 nodes), the monitor and the upgrade watcher poll less,
`in` on a registry is a binary search, and a vote's two marker files are renamed before either is synced. From 256 nodes on,
`node/precomputation.py` derives the next trees during the prepare phase. That saves no CPU, but in a real run the commit certificate had
spread 1.6 to 2 s more slowly than the prepare certificate, depending on the machine.

## Whole nodes

Real processes without churn or attackers, 256 on an idle machine of 32 cores, three alternating runs. The commits also differ in the protocol, and
in the test bed, which now computes tasks and checkpoints outside the nodes. That explains most of the last two columns.

| Commit | Event loop, ms per epoch | Process | Private MB |
|---|---|---|---|
| `dca4115` | 91, 93, 94 | 150, 150, 154 | 95, 98, 105 |
| `4d6f087` | 72, 76, 82 | 82, 87, 94 | 28 |

The event loop's milliseconds per epoch with 4,000 real processes, one run each. The protocol and the nodes per machine differ too, and the machines
lost up to a sixth of their cores to other tenants.

| Commit | Without tasks | Blocks 20 to 55 | Blocks 60 to 125 |
|---|---|---|---|
| `de10def`, before the precomputation and the shared account index | 150 | 260 to 290 | 300 to 380 |
| `c879d71` | 105 | 175 to 215 | 215 to 305 |

| Share of the CPU time at `de10def` (`perf` and `py-spy`; the rows overlap) | |
|---|---|
| Steps that grow with the registry; half of that are the three trees | About 40% |
| Kernel | 11% |
| BLS, although each machine checks a signature once | 7% |

## Pending operations

The loop's time grew with the bodies. We replayed blocks 96 to 125 of the real chain at `c879d71` into one relay's `Membership`, without BLS and with warm caches. It applied each operation
17 times, because it rebuilds the pending state from all that it holds. That took 47 ms per epoch, and now takes 29 to 38 (one and two runs on a busy machine).

| Change | Under the profiler, in 30 epochs |
|---|---|
| The pending operations are applied again only if their state has changed | 108 rebuilds before, 75 after |
| A receipt credits only the members whose masks change, and counts their tasks at once | 0.47 ms per receipt before, 0.17 after |
| A proof visits only the periods of its group | Not measured alone; the other periods took a tenth of the remaining time |

## Memory and start-up

Twenty real nodes with churn held 35 MB at epoch 50, 38 at epoch 300 and 39 at epoch 700. With 4,000, a node held 102 MB at epoch 50 and 110 at
epoch 100. Sessions take 2 kB each, and a node gained about 2.5 per epoch. We counted the objects of 28 simulated nodes at epochs 20, 44 and 68
of a mesh of 132. What grew were the sessions, the attestations of one audit run and the latest results, and each has a bound.

A node with a genesis of 4,000 members starts in 4.4 s of CPU time, of which imports without cached bytecode take 2.9. The 90 s that we had seen were the
launcher and the first block. Decoding all keys blocks the loop for 0.4 s at the first certificates (calculated), so it stays there.

## What did not help

- **A faster interpreter.** Debian's Python 3.11, which is built with PGO, used 6% less than pyenv's in each of three pairs of real runs; the ranges overlap.
- **Fewer syncs.** A vote still takes four. All writes of an epoch took 10 to 60 ms on the test machines' disks, and each sync guards against a double vote.
- **Small optimizations of the transport.** A simulated node makes 54,000 calls per epoch, and no function has 2% of the time.
- **Comparing commits by `node_cpu` on a busy machine.** One commit gave 133 to 157 ms. Its profile is useful, and its total only on an idle one.

We had expected the sum of the keys to dominate. Certificates and attendances were two fifths of the sum above, and the test bed shares their checks.

## What remains

About 120 datagrams and 100 events per epoch cost 55 to 60 ms even in a real mesh of 64 nodes, so a large gain needs fewer messages or compiled code.

| Option | Gain at 4,000 (calculated from the profile) |
|---|---|
| Index the heartbeats by the current registry, so that one vote tree serves both | 4% |
| Verify a cell's combined signature, and its votes only if that fails | 3% on a test machine |
| Encode only the changed accounts for the state root | 1% |
| Compile the delta's trees | The one step that blocks the loop for over 0.1 s |

From about epoch 1,650, when deltas of the stand-in become old enough to prune, `Custody` reads a segment's 256 entries again in many epochs, even if it has already pruned them.
We found that by reading the code, and did not measure it.
