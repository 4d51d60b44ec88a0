# Keeping a group's private state through churn

## Problem

A sketch depends on up to 191 earlier tasks of its group: 128 through the residual, and 64 more through the offset. A member
that signs a sketch from incomplete state is banned for a false result. The released trainer knew one remedy, a replay from
the era's start, and tried it only with spare time. Tasks now fill the epoch and eras last 256 epochs, so a member that missed
one task would have been idle until the next era. It also compared a proposed base with the final one by weights and batch
seed, so a sibling block with another era kept the task alive. That got 19 of 63 honest nodes banned in simulation.

## Decision

The trainer remembers only where its unbroken sequence of tasks began. Two pure functions of the epoch say whether that is
early enough for the credit secret, and for the sketch. It then takes the first of three options that it can afford:

| Option | Gives | Affordable if |
|---|---|---|
| Continue, replaying late tasks | Whatever the sequence already had | The backlog is at most 4 ([24 after a load spike](task-sizes.md#members-that-fall-behind)), or spare time clears it within 128 epochs and the era |
| Replay the sketch's window (attesters only) | Signatures and credit | The same |
| Start at the group's last or next offset reset | Credit at once, signatures 127 epochs later | Always, after at most 63 idle epochs |

Every sequence starts at an offset reset, so no task is ever run whose result is worthless. A proposed base is compared by
task id. `tests/node/test_private_state.py` scripts each case.

Rejected without a run: training along from any epoch, which spends up to 63 tasks on results that earn nothing; and copying the
residual from a member, which is two model-sized arrays and cannot be verified without the replay.

## Audits

Sampling single updates at 1% would cost 128 to 191 tasks each, or about as much as all groups' tasks per auditor drawn (calculated).
With 64 groups, 0.64 cases an epoch of that length also overflow the 32 pending cases. A case is now a run of up to 256 updates,
sampled when it ends. Its auditor compares every commitment on the way, and a jury must name the same first mismatch. With the
default era, a run starts at a residual reset, so 1% of the updates cost 1% of the tasks per auditor. The price is latency: a
captured group is found an era later than before. `audit_run_epochs = 1` gives the old behavior, and the older audit tests use it.
