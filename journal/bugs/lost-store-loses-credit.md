# A node that lost its store lost its unproved credit

**Found by** independent testers: 2 to 6 credits at each of 13 real nodes.

**Cause.** Only a task's result proves it, and the store held the only copy that belongs to this node. Partners know the same results, but giving them out would credit copiers.

After the loss, a node that ran a task equals one that did not, unless something has left it in between. So either each task costs a message, or the node computes it again.

| Option | Outcome |
|---|---|
| The returning node replays its open tasks (`experiments/lost_store_replay.py`) | Five simulated nodes, a return after 30 epochs, replays that take no time. After a crash at epoch 10, 28 replays proved 19 tasks, of which it had run 3. After one at 40 or 300, the tasks expired before it had their bases |
| Its vote on the result counts as the proof | A copier can sign a digest that it has seen |
| A tag of 8 bytes in that vote | Late members and newcomers cast none |
| A neighbor holds each proof, and submits it once it is overdue | Each crash would put about 2.5 proofs, 225 bytes, into bodies that churn already fills (calculated) |
| **A neighbor holds each proof, and submits it once the owner has a new recovery nonce** | Chosen. Only a lost store or vote log costs bytes of a body |

**Fix.** After each task a node sends its proof over a path that is open anyway, preferably to a parent in the exchange. Two holders alternate, and a proof covers the earlier tasks
of its row, so one failed or hostile holder costs only the last task of a row. A holder stores the proofs with its next transaction, and drops them once they are credited.
A leaver passes on those of absent owners. A finished run has no registrations, so there the holders add their proofs 16 epochs after the end. In a successor they read them from the retired store.

An independent tester then damaged a database. The node kept its vote log, needed no nonce, and lost the credit. A holder now also submits a proof once two visits have found its owner present without one,
or at epoch 64 of a successor. Like an owner's proof, it then has slots that need no draw.
The same tester let both holders leave together, and they passed the proofs to each other. A leaver now returns such a proof, and both choose a registered peer that is not leaving.

**Cost.** One datagram of about 125 bytes per task, sent and on average received: 0.3% of the stand-in's cap (calculated). The budget can refuse it, and the next one then covers that task.

**Limits.** A proof that has not left the machine at the crash is lost; that took 1.2 s on the stand-in's uplink (simulated). So is one whose holder has lost its store too, or stays away.

**Tests.** `tests/membership/test_proof_deposits.py`.
