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
