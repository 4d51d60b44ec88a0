# One false epoch halted a restarted mesh

**Found by** an independent tester of the guards. Six of seven nodes ran, and finalized nothing even after the liar had stopped.

**Cause.** One peer's repeated claim became the median, and a node that believed it answered no poll. Only replies replace a claim.

**Fix.** A node refuses polls only on a certificate, its own log or trusted checkpoint, or while verified entries keep arriving.
A repeated claim that has yielded no entry counts once against a contradicting one, and cancels no further confirmation.
Counting every peer once was rejected: two peers that have since stopped would outvote the only running one.

**Cost.** A node that waits for its first download answers with its old epoch.

**Test.** `test_unverified_claim_does_not_stop_a_node_from_answering_polls` in `tests/sync/test_tip_evidence.py`.
