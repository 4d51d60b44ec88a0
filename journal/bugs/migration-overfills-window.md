# `loom migrate --config` accepted a plan that exceeds the cap

**Found** as a gap in [the check of `loom init`](understated-plans.md).

**Cause.** The migration created its genesis without `check_window_fits`.

**Fix.** With `--config`, it runs that check before it writes anything. A migration with the old settings ends a halt, so it is not checked.

**Test.** `test_migrate_refuses_a_config_that_overfills_the_window` in `tests/cli/test_plan_estimates.py`.
