# A directory's outdated old store replaced its successor

**Found by** independent testers of the operator's tools and of the clients, on a node that had missed the old run's last epochs.

**Symptom.** If the successor had finalized nothing, a second `loom migrate --members` went from 60 trained epochs back to 10, and from 190
credits to 40, with exit status 0. In a finished successor, `loom export DIR` and `loom credits DIR` answered with epoch 5 of the old run.

**Cause.** Both fell back to the old store whenever the successor had no block, without comparing it with the epoch that the successor
continues. A second migration also dropped the `--config` of the first.

**Fix.** `migrate` uses the old store only if it passes that epoch, or reaches it while the successor lacks its weights, and then defaults to the replaced successor's settings. Otherwise
it continues the successor itself at epoch 0, or refuses if the node lacks its weights. Readers fall back only to a store that ends exactly
at that epoch, and not past an adoption. `credits` and `steer show`, which cannot read genesis version 2, never fall back to it.

A first fix replaced the successor whenever the old store reached that epoch. Another tester showed that this voided the successor's tickets
and exports. Always continuing the successor was rejected: a node that is ahead could no longer repair a migration that began on the wrong node.

**Cost.** On such a node, `loom verify` needs `--run-id` to open the old run.

**Test.** `tests/cli/test_second_migration.py`.
