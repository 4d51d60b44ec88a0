# A backlog of operations failed every leader's view

**Found by** a partition of 4,000 real processes: 40% were cut off for 84 s. The next six epochs took 114 to 332 s, four of them ended in default blocks, and the mesh did not recover.

**Cause.** A leader names an operation by its id once it has held it for long enough. Full relays had dropped the backlog, so that age proved nothing. The median node requested about the whole body two or three times, from
peers whose windows were full too. In the four epochs that ended in default blocks, at most 60% of the nodes voted in view 2, although its block needs no delta and its proposal had arrived. A default block includes nothing, so the next
leaders named the same backlog. Closed paths, which kept the delta from spreading, and refused timeouts were further loops.

**Fix.** A leader after a failed block, and the last leader, name no ids. Their outline contains the attendance and other urgent operations, as far as they fit. So does the template that follows such an epoch.

**This fix alone does not end the collapse.** With 400 nodes, the same partition, a payload of 7.5 kB and eight times the benchmark's churn, which leaves little more than a quorum (simulated, one seed):

| Build | Seconds of the partition's epoch and the next ones; * marks view 3 or later | Worst window, kB |
|---|---|---|
| Before | 147\*, 137\*, 61, 304\*, 442\*, then no block | 412 |
| This fix | 155\*, 118, 140, 253\*, 26, 19 | 213 |
| Also open paths and accepted votes, but empty blocks still moved all merges | 122\*, 34, 117\*, 33, 203\*, 313\* | 197 |
| Also a full wait for the delta after an empty block, at nodes that only hold their own result | 122\*, 34, 120\*, 29, 137\*, 293 | 138 |
| The release's rules, in which empty blocks move no merges | 122\*, 50, 100\*, 35, 144, 320\* | 152 |

**At that churn, the mesh still does not recover within five blocks,** and its registry keeps ever more stopped nodes. At the benchmark's churn, 4,000 real processes with the third row's rules took 133 s for the
partition's epoch, and then 37, 36, 29 and 20 s, all with deltas. 87 windows exceeded the cap.

The fourth row's change was not merged, since it gave no clear gain. Without it, a node whose group's attestation was lost ends that wait at once and opens the later views early. That affected 5% of the real nodes.

**Cost.** Joins and receipts wait for two more blocks. The smallest meshes, which promise prompt credit, keep their whole bodies. The second block after a failed one names the backlog again, and its first view can still fail.

**Test.** `tests/consensus/test_unspread_bodies.py`, in which half of the nodes get no named operation: the default block before, view 1 with the delta afterwards.
