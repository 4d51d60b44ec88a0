# A serving limit starved a node with one server

**Found by** an independent tester of the fixes to the traffic cap.

**Symptom.** A node behind a symmetric NAT, suspended for 20 epochs, gained nothing on the chain with one public node. In a run
created by 0.2.0, its lag grew from 20 to 65.

**Cause.** The new limit of a seventh of the cap per server and epoch is about one delta and its entry.

**Fix.** With fewer than three public nodes, only the budget limits serving. Real processes of a new run then caught up in 47
epochs (one run). Raising only the limit, and keeping the reserve for repairs, left a lag of 15 after 300 epochs.

**Cost.** Such a public node has less room for failed views.

**Test.** `tests/sync/test_sole_server.py`. The simulator did not show the bug at the default limit, so the test lowers it.

## A lagging voter

**Found by** a developer, when other changes redrew that test: three of six seeds needed over 100 epochs, or never caught up.

A node that had registered again and fell behind once more counted as a voter, whose requests a server limits to two parts per window.
With fewer than three public nodes, a peer that asks for deltas over two epochs old no longer does. Seven of eight seeds then caught up
by epoch 87 (simulated). The eighth did not within 60 s; the test's node never corrects its stale profile.
