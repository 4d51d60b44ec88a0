# A restored public node told offline nodes nothing of an upgrade

**Found by** an independent tester, on real processes.

**Symptom.** A node that had been offline stayed in the old run with "no peer has answered".

**Cause.** Only a node that had performed the upgrade had its records, and no backup holds them.

**Fix.** The genesis says that an upgrade has created the run. A public node that lacks the records downloads them, also from peers behind NAT, and checks them against that genesis.

**Cost.** This covers the latest upgrade only. A node that has missed two needs a public peer that has kept the earlier records.

**Test.** `tests/node/test_upgrade_proofs.py`.
