# A restart discarded the reasons for missing credit

**Found** among the known issues. After a restart, `loom status` explained no earlier epoch.

**Cause.** The reasons were only in memory.

**Fix.** The node stores them with its next transaction after each block, so they cost no sync. If the stored list is over one block older than the tip, an unseen block may have
credited an open epoch. Those epochs are then listed as unknown, and the settled reasons stay.

The expected failure had required a reason to stay although a proof credited that epoch after the restart. Its replacement uses tasks that the node never ran.

**Cost.** Up to about 1 kB in one transaction per epoch (calculated).

**Tests.** `test_restart_keeps_the_reasons_for_epochs_without_credit`, and the last one in `tests/node/test_credit_log.py`.
