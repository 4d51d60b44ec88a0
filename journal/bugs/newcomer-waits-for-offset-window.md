# A newcomer runs no task for up to 63 epochs

**Found by** an independent tester, on real processes.

**Symptom.** A newcomer that started from a snapshot registered at epoch 215, ran its first task for epoch 257, and earned credit at 260.

**Cause.** A result depends on the group's tasks since the start of its window of 64 epochs, whose first base is `64k - 2`. Snapshots are at multiples of 32, and a newcomer downloads the latest, so it usually
lacks that base. The trainer does not try again when older deltas arrive.

**Open.** No fix was tried. A newcomer could start from the snapshot before that base, which would lengthen every join by up to 64 deltas. That helps only a node with spare time for the replay:
one whose tasks fill the epoch never catches up, and by default they do. Downloading that snapshot after the join, as an auditor does, takes about as long as the mean wait of 32 epochs (calculated).
A fix for all nodes needs the group's offset from a member, which is a second transfer of the model's size, or a shorter window, which changes the training.

**Test.** `test_newcomer_from_a_snapshot_runs_a_task_within_eight_epochs` in `tests/node/test_private_state.py`, an expected failure.
