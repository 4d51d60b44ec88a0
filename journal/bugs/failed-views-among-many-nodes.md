# Failed views took a large mesh far over the cap

**Found by** the whole job of 4,000 real nodes, and a review of every path past the cap.

**Symptom.** With the message sizes of 4,000 nodes, three failed views among 1,000 caused 397 overruns of up to 198 kB (simulated).

**Cause.** All nodes kept one clipped reserve, whatever their roles. Full aggregators refused votes, which lengthened the epoch, and proposals, certificates and reports travelled several times.

**Fix.** [Each node reserves what its own roles need](../view-reserve.md), and refuses no vote. The same fault then had no overrun, but only 2% of margin, and 4,000 nodes were not run with it.

**Cost.** Up to 3% of a healthy epoch (simulated), and fewer operations in the block of a later view.

**Tests.** `test_large_mesh_keeps_the_cap_through_three_failed_views_without_refusing_a_vote`, and `tests/chain/test_view_reserve.py`.
