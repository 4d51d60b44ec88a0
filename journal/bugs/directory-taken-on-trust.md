# A directory passed forged weights under a trusted hash

**Found by** independent testers of the clients and of storage.

**Symptom.** `export` wrote 21 of 21 foreign tensors, also from a directory of 0.1.0, and `verify` passed foreign initial weights.

**Cause.** A snapshot's epoch and root came from unsigned records.

**Fix.** Weights are hashed against the root of the verified block, and epoch 0 comes from the genesis.

**Tests.** `test_tampered_directory_gives_the_true_result_or_fails`, `test_initial_weights_are_those_of_the_genesis` and
`test_export_refuses_a_forged_snapshot_with_the_state_of_a_later_epoch` in `tests/cli/test_untrusted_sources.py`.

The first version also distrusted the point to which a node had skipped, so `export` refused a late joiner's own directory. That
point is now trusted without `--run-id` if the store's markers show that a node wrote it in place (`tests/cli/test_own_directory.py`).
[The operator's commands](operator-commands-trust-skips.md) follow the same rule.
