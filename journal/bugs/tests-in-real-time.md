# Tests in real time failed now and then

**Found by** CI, in which one test of 4,400 timed out and so refused a whole submission. A developer then read every test that uses a real clock, thread, socket or process.
The first row is that failure, and the next two each showed once in five runs on oversubscribed cores. The others are races by reading, and none of them is the product's.

| Race | Tests | Fix |
|---|---|---|
| A poll for a text that lasted only until the next evaluation ended | The estimated loss, in `api/test_monitor.py` | Each evaluation waits for a permit |
| A wait without a timeout for the line of epoch 6, which a launcher skips if it fetches two epochs together | SIGTERM among four machines, in `testbed/cluster/test_real_mesh.py` | Any later epoch counts too |
| The last of 8 tasks had to merge after a kill of all nodes at block 5. A kill at block 6 emptied blocks 7 and 8 | The partition and kill, in the same file | The last of 13 must merge |
| A port was probed, freed and bound seconds later, or again after a restart. Any other test could get it meanwhile | All with real nodes, nginx or a browser | The fixture `reserve_port` locks a port below the ephemeral range |
| A node had to be killed within a step of its upgrade. One that had passed the step never logged the awaited line again | `cli/test_upgrade.py` | The staged build holds each node at its step |
| The last block before an upgrade needed a delta, but followed a killed node's failed views | The same | The upgrade is submitted after that node's eviction |
| Timers of 10 to 300 ms had to outlast threads and syncs | The time share's alarm, the upgrade's proofs, the record transfer | `run_in_idle_time`: jobs run on the loop, whose clock advances only while it is idle |
| Socket timeouts of 1 or 2 s | A slow response, a slow replay | A fake clock, and single requests |
| The doctor's probes had 4.5 s | `cli/test_node_commands.py` | The tests read its first report that rests on a reply |
| The curve's points were counted before the last evaluation; a log's last line could be a notice | The dashboard; one invitation | They wait for all points, and read the last progress line |

Two simulated tests failed on an unrelated change of the draws. The dashboard's audit now has a single era, in which the forgers cannot capture their jury; it finds the ban on 8 of 8 seeds.
The stall without weights is checked in five epochs after the download of the old blocks, instead of at one fixed epoch.

**What found nothing.** Perturbed scheduling, with six workers on four cores: random delays of up to 0.5 s in executor jobs, thread starts and sleeps, stalls of the main thread, and a switch interval of 10 µs.
441 such tests ran twice before these fixes without a failure of timing. Reading found most races, but only repeated runs found those of the test bed.

**What remains.** The run of release 0.2.0 fixes three ephemeral ports, which are free for about a second each. Meshes of real processes depend on real progress, within timeouts of 90 to 600 s.
