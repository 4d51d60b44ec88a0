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

## Why no fix is possible

Take seven nodes, of which six are ready. The old run tolerates two faults, and the expected failure asks that four founders start the successor. This is an argument, not a measurement.

| Option | Why it fails |
|---|---|
| Four of the six certify the first blocks | Founders that have crashed equal founders behind a partition. Two hostile ones could then form a quorum with each pair of honest ones, and fork the run. The old run tolerates those two, and safety outranks availability |
| The unready node is a founder | The test passes, but five of seven must vote, and only four run the protocol |
| Fresh signatures of the founders activate the upgrade | That moves the window: the two can crash just after signing |
| The old quorum, four founders and the unready node, can revoke the upgrade | The old run must give up that right at some moment, or both runs can continue. The two can crash just after it |
| Every node must be ready | It closes the gap, but one volunteer then blocks every upgrade |

A crash just before the end thus cannot be told from one just after the successor's start, and a third of the founders halt the successor as a third of the registry halts any run.
Nothing is lost meanwhile. It resumes when one of them returns, or with `loom migrate --members`.
