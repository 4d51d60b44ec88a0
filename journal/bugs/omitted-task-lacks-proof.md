# A stopped node could not prove a task that its block omitted

**Found by** two independent testers, on real processes.

**Symptom.** A node crashed after a task whose block was empty, and the next block merged that residual. Its partners got the credit, and it never did.

**Cause.** A proof opens a commitment, and an omitted update has none. Only the result of a later task could prove it, which the node never computed.
The same held for an update that was merged without its commitment, and for an omitted last task of an offset window. A leaver also did not wait for an omitted task.

**Fix.** A credit period records which of its epochs lack a commitment. Its attesters hold all its results, so they sign those commitments together with the period's key,
and the first receipt puts them into the table of open credit. A leaver waits while the next block can still carry its omitted task.

| Option | Why not |
|---|---|
| The owner replays up to the later commitment | It needs old weights, and the credit [expires first](lost-store-loses-credit.md) |
| The next merged statement carries them | The bytes travel through every merge |
| Any member supplies them with its own proof | A hostile member could be first, with false ones |
| A field of their own in the receipt | Built. It added two bytes to every receipt, and a newcomer then caught up too late for one simulated test |

**Cost.** Six bytes in a first receipt for each omitted update, and none otherwise. Among 4,000 nodes with 96% of the updates merged, that is 15 of a body's 3,700 bytes (calculated). The chain's rules changed.

**Tests.** `test_first_receipt_supplies_the_commitment_of_an_omitted_task` in `tests/chain/test_result_proofs.py`, and `test_crashed_node_proves_a_last_task_that_its_block_omitted`.

## Without a receipt

If too few attesters remain, or a migration comes first, the period gets no receipt. Its members then send proofs of their own.

**Fix.** Such a proof carries the commitments that its row lacks for the prover's earlier tasks. A witness knows a later result of that row, so it could credit those tasks to any key anyway.
The row keeps them apart from the attested commitments. In one table, a false one would have displaced the later commitment, on which the other members rely.
A proof counts even if it only adds such a commitment, so the nodes of a finished run agree whatever the order of arrival.

**Cost.** Seven bytes in a proof for each omitted task, and one byte per row of the state. The chain's rules changed.

**Open.** The task still has no proof if, besides the receipt, one of these fails:

| Case | What a fix would need |
|---|---|
| No partner ever proves a later task, or a hostile one is first with a false commitment | Every statement carries the commitments of the eight previous tasks, since a group cannot know yet which a block omits. That is 3 kB per manifest with 64 groups (calculated), as much as a body. Not built |
| The task ends its offset window, and its own attestation does not reach the chain | The same. A result of the next window does not depend on it, so one witness could credit a task that nobody ran |

**Tests.** `test_proof_of_a_partner_makes_an_omitted_task_provable_without_a_receipt` and the next ones, the last of which is an expected failure,
and `test_omitted_last_task_earns_credit_although_its_group_produces_no_receipt`.
