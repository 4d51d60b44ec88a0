# The first window after a restart of all nodes exceeded the cap

**Found by** the runs of [240 nodes](../recovery-from-empty-blocks.md), and traced in the simulator.

**Symptom.** Up to six public nodes exceeded the cap before the first block. Some nodes also stopped waiting for the first delta at once.

**Causes.**

1. A node that received a certificate in a reply of its rollback check published it as its origin, and so sent it to all roots and to the core. Each of them received one copy and one handshake from every such node:
   13 to 15 kB of certificates among 240 nodes, and in proportion to the mesh.
2. Each new process opened the paths of the exchange at once, for three epochs that had lost their results. Public nodes pay for those lookups. The next two windows had 12 kB at the median.
3. A node that had found the mesh paused awaited no delta until it had seen a result. Without a task of its own, it left view 0 of the first trained epoch early, as 16 of 205 nodes did.
   As the second leader, it would propose an empty block.

**Fix.** The reporting peer counts as the certificate's sender. From 128 nodes on, a new process sends its leases once peers confirm a running mesh, or else after the first empty block. The pause ends with the first epoch whose residuals are new.

With these, the median window of the restart had 24 kB instead of 32, and none exceeded the cap (simulated, seed 61, one run each).

**Cost.** After a restart of one node in a large mesh, its parents push 2 to 5 s later.

**Tests.** `test_certificate_from_a_signature_report_is_not_broadcast_as_a_new_one` in `tests/sync/test_late_certificate.py`; `test_leases_wait_for_the_first_block_only_after_a_restart_of_all_nodes` and the next one in `tests/exchange/test_recovery.py`.
