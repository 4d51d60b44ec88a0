# Old entries were on fewer than f + 1 nodes

**Found by** a review of the brief against the design: a segment has about 64 replicas, which is under `f + 1` from 190 nodes.

**Fix, for entries.** 60% of all nodes also fetch a segment's entries, after everything else that they must hold. One draw covers 16
consecutive segments, which then share one download of a state. At 190 nodes that gives 114 holders on average, seven standard
deviations above `f + 1`, and the margin grows with the mesh.

**What no design can meet (calculated).** At 30% churn an hour, a node stays for 12,000 s, or 480 epochs of 25 s. For a third of the
nodes to hold a chain of `E` epochs, each newcomer must fetch `E / 3` of them in that time. With the stand-in's whole cap of 81 kB, that
is 39 MB. Deltas of 20 kB thus exceed it from 6,000 epochs, and entries of 1 kB from 117,000, before any training. Repair gets a
quarter of the cap or less, so entries fall short from about 29,000 epochs. The cap and the deltas grow with the model, and the entries
do not: a larger model has the same limit for deltas, and none for entries.

**Fix, for deltas.** That limit concerns newcomers with empty disks. It was no reason for nodes that stay to delete deltas. Above 112
nodes, half of all nodes now keep a segment's deltas too, and newcomers fetch them last, within the same quarter of the cap. The
disks bound this to the latest 64 GB of deltas. Calculated for 100B tokens at 1.3B:

| Nodes | All deltas | Assigned to `f + 1` | Disk before | Disk now | A third of all deltas |
|---|---|---|---|---|---|
| 4,000 | 63 GB | All | 40 GB | 65 GB | 21 GB |
| 300 | 517 GB | The latest eighth | 148 GB | 168 GB | 172 GB |

The default delta at 1.3B is 2.6 MB, so a newcomer can fetch ten per epoch. A leaver still waits for 22 holders only.

**Tests.** `test_entries_are_fetched_beyond_the_replicas` and the following ones in `tests/sync/test_repair.py`.
