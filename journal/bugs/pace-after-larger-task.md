# The pace followed a much larger task only after 22 epochs

**Found by** a developer, from the code, and confirmed in the simulator.

**Symptom.** After a change to 50 times the task size, the evidence for a base expired during every task. For 18 epochs, none of 12 nodes
started a task in time, so all ran as replays.

**Cause.** A declaration counted as at most twice the pace, so the median doubled once in four epochs.

**Fix.** That upper limit is lifted while one of the latest eight epochs had no task, or under half of the next one's. The pace then took 7 epochs
(simulated, one seed). A steered pause of 30 epochs did not lower it, because leaders remember their task time; the rule covers those that restart.

| Rejected | Reason |
|---|---|
| A higher limit at all times | Four hostile leaders among seven could then slow the mesh at any time |
| Clearing the declarations | Without a pace, only a node's own estimate protects P4 |

**Cost.** In those eight epochs, four hostile leaders can raise the pace at will. Voters still wait for at most 2.6 of their usual epochs.

**Test.** `test_pace_follows_a_much_larger_task_within_eight_epochs` in `tests/sync/test_pace_of_long_tasks.py`.
