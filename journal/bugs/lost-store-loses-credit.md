# A node that loses its store loses its unproved credit

**Found by** independent testers: 2 to 6 credits at each of 13 real nodes. **This bug is open.**

**Cause.** Only a task's result proves it. The store holds the only copy that belongs to this node, and the only record of which tasks it ran. Partners know the same results, but giving them out would credit copiers.

**Attempt.** The returning node replays its open tasks and proves them (`experiments/lost_store_replay.py`). Five simulated nodes, a return after 30 epochs, and replays that take no time:

| Crash at epoch | Outcome |
|---|---|
| 10 | The old weights were rebuilt 60 epochs after the return. 28 replays prove 19 tasks, of which the node had run 3 |
| 40 | The tasks expired while it had only the first 13 deltas |
| 300 | The tasks expired |

So the base arrives too late, and otherwise the node is credited mostly for tasks that it missed. Real replays would also take up to 64 epochs.

**Not tried.** Each node could deposit every proof with a neighbor, which returns it after a loss. That takes a datagram per node and epoch, and fails if the neighbor has left or is hostile.

**Test.** The expected failure `test_node_that_returns_without_its_store_gets_all_credit`.
