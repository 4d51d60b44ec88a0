# A mirror's failure ended or stalled nodes

**Found by** an independent tester of the connectors.

**Symptom.** Slow headers blocked the failover for good. One timeout cost three minutes if the second mirror was down. A valid
status 200 was refused. The initial weights were downloaded again without a delay, and a 503 on them ended a node.
`plan` and `doctor` ignored mirrors.

**Cause.** The deadline covered only the body, a slow mirror was suspended instead of ranked last, and each download of the weights
had a new backoff and a temporary directory.

**Fix.** Every read from the socket checks the deadline. A slow mirror is tried last. The weights have one backoff per mirror,
resume, and stay in the data directory.

**Cost.** A node that downloads the initial weights keeps them: up to 5.2 GB at 1.3B parameters.

**Tests.** `tests/learning/data/test_shards.py`, `tests/cli/test_training_data.py`.
