# A leaver forfeited its last tasks

**Found by** the developers, who recorded it as a cost in [credit-receipts.md](../credit-receipts.md).

**Cause.** A node exited one block after its removal. Its open period and its tasks in the pipeline were never claimed.
A growing period also dropped a newcomer that had left.

**Fix.** After its removal, a leaver starts no further task, and follows the chain until its results are credited or can no
longer be. Under protocol 2 it sends a [`ResultProof`](credit-needs-absent-peers.md) instead of waiting for its period to close,
and a period keeps its members. A leaver does not wait if the chain stalls or the whole mesh stops: periods expire by
epochs, and the node claims them after a restart.

Waiting before the departure was rejected, because a leaver would then stay in the quorum for longer.

**Cost.** A clean stop takes the pipeline depth plus the delay of an operation longer, and up to a whole period under protocol 1.

**Test.** `test_leavers_and_remaining_nodes_get_all_credit` in `tests/membership/test_simulated_credit.py`.

## A slow exit

A removed node receives no bodies in advance, so it sent its proof to leaders that had published theirs, once for five epochs in a row.
It now also sends to the next leader without an assignment. The last of five leavers then exited by epoch 21 instead of 23 in ten simulated runs.
