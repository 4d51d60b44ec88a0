# `loom steer remove` dropped the open credit of the removed node

**Found by** a tester of the core, from the code.

**Symptom.** On real processes, a node that was removed at epoch 42 kept credit 39, although key holders cannot alter earned credit.
With long credit periods, or for a node that is offline, the loss is a whole period.

**Cause.** Every ban voided the tasks without a receipt, and peers dropped all messages of a banned node.

| Option | Outcome |
|---|---|
| Credit the open tasks at the removal | Credits tasks that a crashed node never ran, so key holders could create credit |
| Delay the ban until the credit is final | Leaves a hostile node in the registry |
| **Ban at once, and still accept proofs** | Chosen |

**Fix (protocol 2).** After a removal, tasks up to the ban's epoch stay creditable, retained and archived. While such a task is open, a
peer handles the node's polls, downloads, claims and proofs, for 128 epochs. A ban for an offence still voids them.

**Cost.** A removed node with a task that it never ran can download the chain for those epochs. They first counted from its next
message, and an independent tester of the fix exported the final model with a key that had been removed 191 epochs earlier. They now
count from the ban, so a node that returns later cannot prove its open tasks. That is a strict expected failure.

**Limit.** An expired account, as in a successor run, records a ban but not its offence. Tasks that are still unproved then stay
uncredited; `test_successor_credits_the_open_tasks_of_a_removed_key` is a strict xfail. A fix needs the offence in `ExpiredAccount`,
and an admission of banned keys to the transport.

A first version granted those tasks at a migration instead. An independent tester of the fix removed a crashed node, whose credit
then rose from 12 to 16. `test_removal_before_a_migration_creates_no_credit` shows that.

**No bug.** A registry of four keeps a banned node, because a smaller one tolerates no fault. It still votes, so four real nodes survived
a further crash. `loom steer submit` now says so.

**Tests.** `tests/membership/test_removed_credit.py`. The model in `tests/chain/test_successor.py` now compares the credit of removed keys.
