# Credit and evidence expired in full bodies, and joins waited behind receipts

**Found by** the project's own tests and a run of 4,000 nodes; the joins by a review of the traffic cap.

**Symptom.** With full bodies, only 96 of 110 competing proofs reached a block before their tasks expired (simulated). Among 4,000 nodes, 41 of 158 proofs of a false result banned nobody (real).

**Cause.** Both lifetimes were counted in blocks, whether or not those had room. Receipts always preceded joins.

**Fix.**

- A proof of tasks that the next visit would expire delays all expiry by two blocks, up to 32, and so does a default block. Nothing expires while such proofs keep arriving. All of 200 provers now get their credit (simulated).
  A rule that full bodies do not count was rejected: they are nearly always full among 4,000 nodes, so the tasks that members never ran would stay in the state for ever.
- Evidence of a false result lasts one more block for every 16 nodes, and at most 128. The state keeps the task ids and the groups of those epochs.
- The oldest join precedes receipts, or the oldest three among 4,000 nodes. That is about a quarter of a body (calculated).

**Cost.** No operation grew. Among 4,000 nodes the state grows by 4 kB of task ids and about 12 kB for each retained era (calculated). The chain's rules changed.
Attackers that compute tasks and keep delaying their own proofs can suspend expiry, which grows the table of open credit. No large run has measured these changes.

**Limit.** Evidence that finds no room for 128 blocks still expires, because node ids can be reused after that. Evidence against 400 forgers then needs about three proofs per block.

**Tests.** `tests/membership/test_expiring_operations.py`.
