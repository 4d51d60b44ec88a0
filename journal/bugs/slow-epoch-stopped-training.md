# Each slow epoch left fewer nodes training

**Found by** [the first run of 4,000 nodes under faults](../faults-among-4000.md).

**Symptom.** After the partition had removed its fifth, the nodes that started a task fell further, from 2,437 for block 22 to 1,878 for block 25. Twenty of 64 groups then missed their threshold. Polls took 5.5 kB of each window.

**Cause** (read from the code, and counted among 240 simulated nodes). After 2.5 usual epochs without a block, a node needs twelve peers to confirm its base. Only the signers of the latest commit certificate can, about 70% of the registry,
and their evidence expires within two usual epochs. A node that does not merge has about 14 neighbors. It polled them in random order for three rounds, 25 times in all, before it asked others.

**Fix.** Among many servers, such a node polls signers first: its neighbors, then peers that have answered before, then random relays. The first round has one poll more than it needs, and only a useless reply releases another.
The number of confirmations and their lifetime are unchanged.

**Cost.** A node with few neighbors makes about four handshakes with public nodes in its first slow epoch (calculated).

**Test.** `test_node_with_few_neighbors_confirms_a_slow_epoch_in_one_round` in `tests/sync/test_large_mesh.py`.
