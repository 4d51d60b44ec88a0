# A restored directory answered for the latest epoch

**Found by** two independent testers, of the clients' record and of the operator's tools.

**Symptom.** A node had lost its store and had not caught up. On its directory, `export` wrote the untrained model, `credits` printed zeros, and `invite` an
expired invitation. `steer pause` took number 1 again, and `steer submit` reported success once the node had downloaded the old pause with that number. All exited with 0.

**Cause.** The node's URL denies `latest` while it catches up, but commands took the end of a directory's store for the end of the chain.

**Fix.** A store that ends before the epoch of `known-mesh.json` has no latest epoch: the commands exit with 2, unless a stored epoch is named. Nor does such a
successor fall back to the run that it continues. `steer submit` first waits while the directory's node reports that it is syncing.

The vote log is no evidence here, unlike in `loom migrate`: its second copy is written before its batch, so a running node would be refused at random.

An independent tester of this fix found two regressions. After `migrate --discard-later-epochs`, the retired run was refused although it can never catch up, so
only the current run is checked now. And `invite` refused a slow copy of a running node's directory, whose `known-mesh.json` was newer than its store. The operator's
commands now only warn unless the store is empty. `steer submit` stays strict, and refuses an outdated number.

**Remaining.** A directory answers as of its last stored epoch, which the commands print. Without a later record, nothing shows that the mesh has moved on.

**Tests.** The first six in `tests/cli/test_restored_sources.py`. The testers' cases pass on real processes.
