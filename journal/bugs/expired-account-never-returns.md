# A node whose account had expired never caught up

**Found by** independent testers of storage and of the core, after a restart and after a suspension. The node stayed at its old epoch
while the mesh advanced by 2,000.

**Cause.** Peers answer the polls of any key with a session, but serve entries only after a `TicketProof`. The transport sent that
only to peers that had been silent for 120 s, and in a small mesh the polls kept every peer from being silent.

**Fix.** A node sends its proof to each peer whose answer names an epoch by which its account can have expired. Dropping the
transport's condition instead would add proofs to every partition, and repeat a lost one only after ten minutes.

**Cost.** About 250 bytes per poll, while a node is over two eras and 128 epochs behind.

**Test.** `tests/sync/test_repair.py::test_node_returns_after_it_slept_until_its_account_expired`.
