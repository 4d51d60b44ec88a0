# The successor of an upgrade never got a quorum

**Found by** an independent tester: six of seven nodes had staged the release, and two of those crashed six epochs before the last block.
All seven ran again, the successor stayed at epoch 0, and its founders said "No action is needed".

**Cause.** The crashed nodes counted as founders. Peers served only the last delta, so they waited for the successor's first certificate, which needed their votes.

**Fix.** Two parts, since neither suffices:

- The chain activates an upgrade only if the ready nodes without misses are a quorum of the founders, and include a public node. Misses lag, so this overlooks the latest crashes.
- Peers serve the last 32 blocks with their deltas. A founder that returns verifies them, checks its vote log against each certificate, and then votes.

A stalled successor without a block now says that it needs its founders, and names `loom migrate --members`.

| Rejected | Why |
|---|---|
| The founders are the signers of the last block | Certificates differ between nodes |
| The founders are the ready nodes without misses | A leader selects the heartbeats, so it could exclude a third of the honest nodes |
| Peers serve the weights | The node would not see the certificates that reveal a restored disk image |

**Limit.** Unready nodes are no founders, so the successor tolerates fewer crashes than the old run: one of six instead of two of seven. If more founders
crash before the chain counts their first miss, it waits for their return (strict xfail in `tests/cli/test_upgraded_genesis.py`).

**Result** (real, one run of seven processes). Two founders were killed four and five blocks before the end, and the parent of the last block had no misses yet:
its heartbeats were three epochs old. After a restart of all nodes, both became founders, and all seven were registered in the successor within 35 s.

**Tests.** `tests/node/test_upgrade_watcher.py`, the tests of misses in `tests/chain/test_steering.py`, and `test_successor_without_a_quorum_of_founders_asks_for_action`.

## Why fresh signatures do not close the gap

A fresh quorum of founders could sign the activation. That moves the window, and does not close it: founders that crash just after signing look the same
to the chain as those that do not. With six of seven ready and two crashed, four keys run the new protocol. Counting the unready node as a founder would pass the test,
but that node cannot vote. Only requiring every node to be ready closes the gap, and then one volunteer blocks the upgrade. This is an argument, not a measurement.
