# A repeated adoption activated although no node stored its weights

**Found by** a tester of the core, from the code.

**Symptom.** A key rotation withdrew an adoption for which all nodes were ready. Sixty epochs later the same adoption activated in
the block that held it, although every node had deleted the snapshot. Four real nodes recomputed the weights from their deltas. A mesh
of over 64 nodes prunes those, and would halt, since `--url` is tried only before the activation.

**Cause.** A snapshot was retained only while its adoption was scheduled, but `Profile.prepared_epoch` stayed on the chain.
An upgrade is not affected: each process declares the protocol of its own build.

**Fix.** A node keeps the snapshot of an epoch that over 15% of the registry declare, which is the share of false declarations that an
adoption tolerates. A node that no longer has the snapshot declares that, and obtains it again. No chain rule changes.

**Cost.** One more snapshot on disk after a withdrawn adoption, until the nodes restart or prepare another.

**Tests.** `tests/node/test_steering_inputs.py`.
