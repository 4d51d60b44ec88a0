# A mesh with five public nodes outran its members behind symmetric NATs

**Found by** a developer, in `scenarios/benchmark-16.toml` with seed 101, on real processes and in the simulator.

**Symptom.** One such member lagged by up to 160 epochs from epoch 514 to the end, and was evicted. Such a newcomer needed 282 epochs to join.
The registry fell to 9. An earlier run of this seed had halted on an overloaded machine; this one finalized to the end.

**Cause.** Two of the five public nodes were hostile, and one had a third of the planned uplink. The others' links were full, but only one of at most
two public nodes could [ask for slow epochs](chain-outruns-downloads.md).

**Fix.** Up to eight public nodes may ask while they are under half of a registry of at most 64.

| Simulated | Before | After |
|---|---|---|
| Seed 101: the newcomer behind a symmetric NAT | 47 epochs behind at epoch 300 | Registered by epoch 75 |
| Seed 101: time to epoch 175 | 164 s | 200 s |
| The test's two newcomers | Unregistered after 100 epochs (one seed) | 45 to 59 epochs (four seeds) |

**Cost.** Such a mesh with short tasks runs slower during these downloads, and [hostile public nodes](hostile-slowdown.md) can cause that too.

**Test.** `test_three_public_nodes_with_a_slow_and_a_hostile_one_serve_newcomers_behind_symmetric_nats` in `tests/sync/test_catch_up_rate.py`.

## New seeds on real processes

Each ran once at `dd63720`, on three cores. Seed 302 shared them with the replay of seed 301 for its first 21 minutes. A third seed was not run, for lack of time.
Times are those of the test bed, which runs at 12 times the true speed.

| | Seed 301 | Seed 302 |
|---|---|---|
| Blocks finalized | All 1,366, in 38 minutes | All 1,366, in 43 minutes |
| Registered nodes: least, median, last | 11, 15, 15 | 10, 14, 15 |
| Median and slowest epoch | 1.5 s, 10.9 s | 2.2 s, 13.4 s |
| Merged updates | 99.2% | 99.6% |
| Completed joins of new keys: median, slowest | 122 s, 326 s | 181 s, 434 s |
| P1, P2, P4, P6 | Kept | Kept |
| P3 | Kept: 2,677 updates | Kept: 2,690 updates |
| P5 | **Broken** once, by 1.6% | **Broken** once, by 3.7% |

Both excesses fell into the run's slowest epoch, which had [failed views](cap-campaign.md).

The fix keeps these meshes going, but does not make members behind symmetric NATs fast. In seed 301 one lagged for 145 epochs, and in seed 302 three needed 178 to 190
epochs to start from an empty disk. Epochs last about 2.2 s instead of 1 s during such downloads, so more churn falls into each epoch.
