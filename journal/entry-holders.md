# Old entries were on fewer than f + 1 nodes

**Found by** a review of the brief against the design: a segment has about 64 replicas, which is under `f + 1` from 190 nodes.

**Fix, for entries.** 60% of all nodes also fetch a segment's entries, after everything else that they must hold. One draw covers 16
consecutive segments, which then share one download of a state. At 190 nodes that gives 114 holders on average, seven standard
deviations above `f + 1`, and the margin grows with the mesh.

**What no design can meet (calculated).** At 30% churn an hour, a node stays for 12,000 s, or 480 epochs of 25 s. For a third of the
nodes to hold a chain of `E` epochs, each newcomer must fetch `E / 3` of them in that time. With the stand-in's whole cap of 81 kB, that
is 39 MB. Deltas of 20 kB thus exceed it from 6,000 epochs, and entries of 1 kB from 117,000, before any training. Repair gets a
quarter of the cap or less, so entries fall short from about 29,000 epochs. The cap and the deltas grow with the model, and the entries
do not: a larger model has the same limit for deltas, and none for entries. Deltas therefore keep their 64 replicas, and can be
recomputed from the entries.

**Test.** `tests/sync/test_repair.py::test_entries_are_fetched_beyond_the_replicas`.
