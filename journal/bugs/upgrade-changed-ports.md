# An upgrade changed the ports of public volunteers

**Found by** an independent tester, on real processes.

**Symptom.** Four volunteers without `--listen` migrated, took new UDP ports, and never found each other. The old run had ended.

**Cause.** The port was a record of the run's store, and a successor gets a new store.

**Fix.** Every migration copies the port, also from a store of 0.4.0. The address records beside it are signed for one run, so they stay behind.

**Test.** `test_successor_keeps_the_udp_port` in `tests/cli/test_upgraded_genesis.py`.
