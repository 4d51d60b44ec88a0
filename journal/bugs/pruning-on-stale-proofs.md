# Pruning deleted shared slices, and trusted replicas that had lost their stores

**Found by** a review of the code, and reproduced in the simulator.

**Symptom.** Pruning a segment deleted a slice that a retained epoch also named. A node also pruned on the proofs of replicas that had since been wiped.

**Cause.** The store keeps one copy of each digest, and only the empty slice was exempt. A check of a segment can take a hundred epochs, and its proofs stayed valid throughout.

**Fix.** A node deletes no slice that an epoch which it must retain names. At the deletion, a replica counts only if it is still registered, is still a replica, is no suspect and has the same recovery nonce.
A last round of queries was rejected, because all nodes check the same replicas at about the same time.

**Cost.** Each check of a stored segment reads the retained entries once, in a background job. No message was added.

**Tests.** `test_slice_that_a_retained_epoch_shares_is_not_deleted` and the next one in `tests/sync/test_handover.py`.
