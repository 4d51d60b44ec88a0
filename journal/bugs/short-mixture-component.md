# A short mixture component ended every node

**Found by** an independent tester of the connectors.

**Symptom.** A component shorter than a sequence passed `init` and `steer`. Every node exited when a task first sampled it.

**Cause.** The commands sampled one row of one component, and a node caught only unavailable data, not unusable data.

**Fix.** The commands sample both splits of every component, and read the tokenizer. Any data error costs a node only its task.

**Tests.** `tests/cli/test_training_data.py`, `tests/node/test_mirror_outage.py`.
