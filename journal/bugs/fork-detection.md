# Nodes did not notice a second chain

**Found by** the developers' review of the trust assumptions. In the testers' forks, no node raised an alarm.

**Cause.** A certificate for a finalized epoch was dropped unread.

**Fix.** A node compares such a certificate with its own, and sends one to a peer whose epoch differs. If the hashes differ, the two bisect,
since a certificate verifies only against the registry of a common state. A node that verifies a second certificate logs an alarm. If the
signers are over a third of its current registry, it stores both, exits and refuses to start again.

Stopping at every second certificate was rejected: the key of a single founder could then halt a mesh of any size, by signing another epoch 1.
A newcomer without an account does stop if the fork follows its checkpoint, since its own chain may be the forged one.

**Cost.** At most one comparison per eight epochs between honest nodes.

**Open.** A newcomer that reaches only a history forged with leaked keys sees no second hash. Only a recent checkpoint excludes that.

**Test.** `tests/sync/test_fork_detector.py`.
