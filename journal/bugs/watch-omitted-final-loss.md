# `loom watch` ended without the loss of the final weights

**Found by** an independent tester: it reported epoch 24 of 30.

**Cause.** It ended at the first finished status, and a node evaluates only every `--loss-interval` epochs.

**Fix.** After the end it polls `/v1/losses`, which evaluates the latest weights first, until the status has that loss or the node reports an error.

**Cost.** The command ends one evaluation later.

**Tests.** `tests/api/test_watch.py`.
