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

**Open.** If the period never gets a receipt, because too few attesters remain or a migration comes first, an omitted last task still has no proof:
`test_omitted_task_has_a_proof_although_its_period_gets_no_receipt`.

**Tests.** `test_first_receipt_supplies_the_commitment_of_an_omitted_task` and the next ones in `tests/chain/test_result_proofs.py`, and `test_crashed_node_proves_a_last_task_that_its_block_omitted`.
