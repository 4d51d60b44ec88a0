# A recovery test injected its second fault too early

**Found by** CI: `test_killed_node_recovers[old]` halted. It repeated once in about 60 runs.

**Cause.** The test killed a second of four nodes three epochs after the restored node's first task. That task can precede
the node's registration, and the bodies of the next three blocks are already published. In the failed run the node caught up
at epoch 53, and had a nonce but no vote log at the kill in epoch 56. Two faults exceed `f = 1`, so the halt was right.
A first analysis took `locked` events for votes, but a node that abstains logs them too.

**Fix.** The test also waits for the vote log, within its existing timeout. The quorum still needs the restored node.
A second reader had the wait restricted to nodes that have lost their log.
