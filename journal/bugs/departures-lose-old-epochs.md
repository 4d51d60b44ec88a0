# Clean departures lost finalized epochs

**Found by** the project's churn simulations, and shown on real processes by an independent tester of the history. Seven founders
left by SIGTERM at epoch 986, once three newcomers had registered. 539 entries were then on no running node.

**Cause.** Only joins depended on custody. A departure took no notice of who held what, and the chain's `lacks_history` flag
counts nodes, not segments, and leaves out the deltas.

**Fix.** A leaver signs its departure, and exits, only after a handover (`sync/history/handover.py`). It names the epochs that it can serve,
as ranges of entries and of deltas. Each peer reports those that it holds and fetches the others. An epoch is handed over once a
majority of the remaining nodes, at most 22, has reported it. A leaver reports nothing, so two leavers never rely on each other, and
a node that has reported hands over in turn. The rule is local, so it also protects a run on protocol 1.

| Option | Why not |
|---|---|
| Holders of each segment in the chain state | Operations and state grow with nodes times segments, and a flag per segment cannot describe a partly lost one |
| Depart first, and serve afterwards | The mesh would continue without the data whenever the leaver is then killed |
| Wait for a quorum of the remaining nodes | Among three or four, one hostile or slow node would block every departure. A majority still exceeds `f` |
| Deltas as a condition of joining | Joins remove no holder, and slow joins already shrink small meshes |

Three cases would have blocked a leaver for good, and are excluded from what it hands over: entries behind a lost entry, which no
peer can verify; slices that are corrupt on its own disk, which a long wait finds by reading them; and the growing tip, which
further rounds cover at doubling intervals. A silent peer stays in the majority's base until the chain evicts it or stalls, since
its traffic window may just be full. A node of release 0.2.0 answers no query, and counts by its profile.

The first version had a race. If all founders stopped just before newcomers registered, they found nobody to hand over to, and the
newcomers then continued without them. A leaver that has found fewer than two holders now repeats the handover for later members.

**The same mistake in pruning.** A custody check sampled one slice per replica and then deleted the whole segment, so replicas that
all lacked the same epochs could pass. A replica now also reports every epoch that would be deleted, and does not count while it
leaves. A leaver deletes nothing. The empty slice, which epochs of several segments can share, is never deleted.

**Cost.** Every departure takes one more round trip, and a search of the leaver's store. Where newcomers lack history, it lasts until
they have fetched it. To stop a whole mesh, each node must hear from every other. Any admitted node can pose as a leaver and make
peers fetch segments that are not theirs, within the repair's quarter of the cap.

**Tests.** `tests/sync/test_handover.py`. The simulator checks the disks at every departure and deletion
(`testbed/simulator/custody_checker.py`); two of those tests show that it fails the old rules.
