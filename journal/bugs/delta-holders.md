# Old deltas were assigned to fewer than f + 1 nodes

**Found by** a review of the brief against the design. [The first fix](entry-holders.md) stopped at the latest 64 GB of deltas.

**Cause.** That limit was a guess at a volunteer's disk. The brief has none, and a mesh of 100 nodes already needed more.

**Fix.** Above 112 nodes, half of all nodes keep every segment's deltas, besides its replicas. Independent draws of 4,096 epochs gave
some nodes all deltas while `loom plan` printed the mean. A node's draws now alternate, and the plan has its largest possible share.

**Cost.** Calculated for 100B tokens at 1.3B, with epochs of 17 s:

| Nodes | All deltas | Least per node for `f + 1` | Planned disk before | Now | Uplink that 30% churn needs |
|---|---|---|---|---|---|
| 4,000 | 63 GB | 21 GB | 86 GB | 91 GB | 14 Mbit/s |
| 1,000 | 191 GB | 64 GB | 96 GB | 161 GB | 42 Mbit/s |
| 300 | 517 GB | 172 GB | 189 GB | 372 GB | 115 Mbit/s |
| 200 | 724 GB | 241 GB | 308 GB | 536 GB | 161 Mbit/s |
| 100 | 2,568 GB | 856 GB | 1,700 GB | 1,700 GB | 571 Mbit/s |

**Still open: churn.** A volunteer stays for 12,000 s. If each is replaced by one with an empty disk, the average newcomer must fetch
the third column in that time, and the average node must send as much: the last column. The brief's uplinks have 20 Mbit/s, and
also carry the exchange and each newcomer's weights. Up to 1,000 nodes, no design can thus keep `f + 1` full copies to the end of the
run, even without the cap. At 4,000 it would take 70% of every uplink, where repair is guaranteed 5% and otherwise gets idle time.
A larger share for repair cannot close that (calculated): each node also receives the delta, 2.6 MB in 17 s or 1.2 Mbit/s, and each newcomer 4.3 GB of weights, or 2.9 Mbit/s.
That makes 18.1 Mbit/s per node. The hostile tenth need send nothing, so honest uplinks would carry 20.1 of their 20, before any sketch, vote or header.
A leaver that waited for `f + 1` holders could wait forever, so it still waits for 22. Erasure codes store fewer copies, not more.

**Tests.** In `tests/sync/test_repair.py`: `test_deltas_of_a_long_run_are_assigned_to_over_a_third_of_the_nodes`,
`test_no_node_is_assigned_more_deltas_than_the_planned_disk_holds`, and the expected failure after it. No real run was that large.
