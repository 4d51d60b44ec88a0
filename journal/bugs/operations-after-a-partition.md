# Operations filled the windows after a partition

**Found by** [a run of 4,000 real nodes](../faults-among-4000.md), of which a fifth were cut off for 60 s.

**Symptom.** The fullest windows of the next four blocks carried 15 to 26 kB of operations instead of 6, while their parts lacked room. Those bodies held 6 to 41 presences each, for about 900 nodes with misses.
The mesh did not recover. Operations were one of several causes.

**Causes.**

- A node that lagged by five epochs sent a presence to three relays without a draw, although its ledger showed one or two misses. In slow epochs, so did every node with two misses.
  No body could hold those, and the next attendance would have cleared them.
- With that many authors, each relay filled its quota with other operations than the leader's, so the body was transferred again. That repair outranks the cap.
- A slow epoch has more joins and proofs, so the next bodies were full just when the windows were.
- Requests for announced operations had a limit for each neighbor, but none in all.

**Fix.** All but the last item apply above 200 nodes.

- A lagging node gives its ledger two epochs, and then counts only the misses in it and the blocks that it still lacks.
- Suspects are always drawn, about 16 per epoch, if they outnumber the hostile share plus 3% of the registry. Nodes that were evicted together return at about 32 per epoch.
- A node is *congested* while the previous or the open epoch is over twice the usual one. Then 3% of suspects suffice for the draw, and a leader names a third of a body and an attendance.
  Joins, returns, receipts, proofs, profiles and evidence of false results wait at their authors and at the first relay. They [stay valid](joins-expire.md), and the estimate of the usual epoch follows a lasting change within seven.
  Where the cap is tight, the eight estimates before it count too, since [the merges need longer](../faults-among-4000.md#the-third-run-no-collapse-but-slow-epochs).
- A node requests at most about one body per epoch, and a third while it is congested.

**Measured.** In a second real run, with other fixes too, a mean window of block 24 received 4.5 kB of operations instead of 7.3, and the bodies of blocks 22 to 25 had 1.7 kB. Receipts waited through all four.

240 simulated nodes have too few suspects to show the flood, and collapse for other reasons with and without the change. After a partition of 22% and an epoch of 138 s, one seed had epochs of 80 and 87 s before, and 54 and 48 s after.
Two other seeds were worse after the change, since it redrew their views. One of those collapsed equally when the change was switched off after its first failed block.

**Cost.** Joins and credit wait for the end of the slow epochs, and then fill a few bodies. During a mass absence, a node whose heartbeats are all suppressed has only the draw and the attendances to cancel its misses.

Reports of late groups do not wait, although they were up to nine pushes per node and epoch there: they shrink the tasks, which shortens the epochs.

**Tests.** `tests/membership/test_mass_misses.py`.
