# Returning nodes stayed behind, and the mesh fell to a bare quorum

**Found by** a simulation of 240 nodes, of which 15% leave and return after 120 s (`scenarios/restart-240.toml` with that fault, seed 61).

**Symptom.** After their return, seven blocks took 94, 33, 62, 57, 137, 156 and 154 s instead of about 22. Two were empty, and 176 windows exceeded the cap. Single nodes needed up to 300 s for one block.
They were registered meanwhile, so the quorum needed nearly all others, whose slow epochs then kept further nodes behind.

**Causes.** An unregistered node, and one that has missed a block, follows the chain by polls and downloads.

1. The paths to its servers expired within one slow epoch. Its own window then counted as overdue, which permits seven new paths. The budget refused all further queries, and the resolver counted them as sent.
   One node had queried 21 servers, of which ten had the block and spare bytes, and had a path to none.
2. Queries backed off to 64 timeouts, and polls to two epochs. Only a block resets them, which that node lacked.
3. After its neighbors, a node that was slightly behind asked only public nodes. Half of them were hostile, and the others have the fewest spare bytes.
4. A new process requested the delta after its tip as that of epoch 1, since only a block set the fetcher's epoch. Servers rank such a request as an old download, and refuse it in an overdue epoch.
   After a restart of all nodes, that affects every node which had not yet stored the latest block.

**Fix.** The resolver queries sources that the transport refuses last. A node keeps the paths to its four latest servers for three epochs, and asks them first. Public and other servers alternate.
Among many servers, queries back off to half an epoch, and an unregistered node's polls to 0.4 of one until the mesh pauses. The fetcher starts at the stored tip.

From the same state, the first two changes and the ceiling of the queries gave 26, 24, 20 and 24 s for the first four of those blocks, without an overrun (simulated, one run).

**Cost.** Four keepalives of 56 bytes per 22 s after a download, and about two more polls per slow epoch at an unregistered node (calculated).

**Tests.** `test_holders_that_the_transport_refuses_cost_no_time` and the next one in `tests/overlay/test_resolver.py`; `test_node_that_follows_by_downloads_keeps_the_paths_to_its_servers` and the next one in
`tests/sync/test_large_mesh.py`; `test_new_process_requests_the_delta_after_its_tip_under_that_epoch` in `tests/sync/test_late_certificate.py`.
