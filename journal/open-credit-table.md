# One table of open credit

**Problem.** In release 0.3.0, an unpaid task was in `credit_periods`, `absentees` or `archived_tasks`, its commitment in
`merged_results` or the archive, and a `Receipt`, `ResultProof` or `LateProof` paid it. Each move between them had its own
condition. One [lost a leaver's last task](bugs/leaver-killed-after-last-task.md), and a migration
[credited tasks without a proof](bugs/migration-open-credit.md).

| Option | Outcome |
|---|---|
| Put every task in the table at its merge, and drop the periods' masks | A key hash and a mask take 24 bytes, so at least 96 kB more state with 4,000 nodes (calculated), rewritten by every receipt |
| Keep every uncredited task for good | 400 copiers add 24 bytes each per 64 epochs: 7.5 MB in 50,000 epochs, and every commitment (calculated) |
| Count each owner's present blocks exactly | Every block would unpack the owners of all rows, up to 700,000 (calculated) |
| A fixed limit that drops the oldest rows | Loses the credit of a long absence, which an [earlier fix](bugs/archived-credit.md) removed |
| Move old rows into a Merkle accumulator | Bounds the state, but a prover then needs old history, and each key a record against double payment. Not built |
| **Commitments and expired tasks in one table, visited in turn** | Chosen |

**Design.** A row is one group's offset window, because one result proves all earlier tasks of that window. Each merge adds its
commitment. Receipts pay most tasks in their period. An expiring period gives the rest to their owners' key hashes, whether those are
present or not, up to the task that an owner's removal block assigned. A `LateProof` opens a commitment, and credits the owner's tasks
in that row and in the open periods. The end of a run moves the open periods into the table, and a successor inherits it.
The packed bytes are those of 0.3.0's archive, so its tasks convert field by field.

Each block visits a sixteenth of the rows. The fourth visit that finds an owner present deletes its tasks, which leaves it
48 to 64 blocks. A visit also drops the commitments that no task needs. Inherited rows are exempt: 4,000 members
need about 250 epochs for their proofs (calculated).

**Bound.** The table holds a constant number of bytes per key that was ever admitted, and per migration, as `expired_accounts`
does. Neither copiers nor stopped nodes make it grow with time. Keys that crash and never return do: about 50 MB if 30% of
4,000 nodes do so each hour for 50,000 epochs (calculated), as before.

| 512 nodes, 8 groups, blocks without a network (simulated) | 0.3.0 | Now |
|---|---|---|
| Largest size of the credit fields apart from the periods, all honest | 4.8 kB | 6.2 kB |
| The same with 10% copiers, in epochs 1 to 1,000 and 2,001 to 3,000 | 9.5, 9.5 kB | 15.7, 15.6 kB |
| CPU time per block with copiers, one run each | 2.2 ms | 2.4 ms |

A proof names a key hash instead of a node id, so a leaver's is about 15 bytes larger.

**Traps.**

- A proof deletes its task, so no state would show which epochs it credited. `proved_tasks` lists them for one block.
  Periods expire before a block's operations for the same reason.
- Dropping commitments after a proof would invalidate another owner's proof of a later one, and the nodes of a finished run
  would disagree by the order of arrival. A prover opens only a commitment that its own tasks keep.
- About 16 provers send per epoch. Counting all registered owners would let 400 copiers, who now own rows, reduce an honest
  node's chance to 4% per epoch (calculated). Only inherited rows count.

**Tests.** `tests/chain/test_open_credit.py`, `tests/chain/test_result_proofs.py`, and the model in `tests/chain/test_successor.py`.
