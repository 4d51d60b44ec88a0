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
count from the ban.

A first version granted those tasks at a migration instead. An independent tester of the fix removed a crashed node, whose credit
then rose from 12 to 16. `test_removal_before_a_migration_creates_no_credit` shows that.

## A later return

A node that returned after those epochs, after its account had expired, or to a successor run still lost its open credit. It needed the chain
to learn which tasks were open, and an expired account does not record whether its ban was a removal.

| Option | Outcome |
|---|---|
| Serve the chain for longer | The removed key gets the model |
| Tell the key its open tasks | A new request and reply that any key can cause |
| **The node proves every stored result, unasked** | Chosen. A `LateProof` needs only the result and the key hash |

**Fix (protocol 2).** A node answers a refusal with proofs of its stored results, four per epoch and the latest first, to each refuser in turn.
Any node accepts such a
report from any key, at most eight per second, replies nothing, and submits the valid proofs. A `LateProof` also credits retained tasks, and
expired accounts with a ban. A ban for an offence now deletes the key's retained and archived tasks, so the offence need not be recorded.

**Cost.** A refused node sends about 500 bytes per epoch while it runs. Only about 16 nodes of a mesh submit foreign proofs in one epoch, so
with 4,000 nodes this credit takes hundreds of epochs (calculated). The node's own status does not show it; `loom credits` does.

**No bug.** A registry of four keeps a banned node, because a smaller one tolerates no fault. It still votes, so four real nodes survived
a further crash. `loom steer submit` now says so.

**Tests.** `tests/membership/test_removed_credit.py`, `tests/chain/test_open_credit.py`. The model in `tests/chain/test_successor.py` now compares the credit of removed keys.
