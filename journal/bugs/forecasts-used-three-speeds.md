# `loom plan`, `loom trial` and `loom doctor` assumed different speeds

**Found by** an independent tester. `plan` printed 2.9 passes over the corpus for a run that made 10.2, and ignored `node_tokens_per_second`. `doctor` called a machine with 64 times the
planned speed too slow (all real).

**Cause.** The task was sized for the file's speed, but the forecast used a constant of 5,000 tokens/s. For a fixed task, the doctor took two roofline times as the epoch.

**Fix.** `convert_run_file` returns the speed with the settings, and `estimate_run` has no default. The doctor uses the forecast's epoch. The tester's leads were right too: `loom plan genesis.json`
replaced the planned node count by the founders', `plan` accepted shards with too large a vocabulary, and the doctor's disk check ignored a steered final epoch.

**Cost.** A genesis does not store the speed of a fixed task size, so its plan assumes the model's estimate, and prints it.

**Tests.** `tests/cli/test_plan_estimates.py` and `tests/cli/test_doctor.py`.
