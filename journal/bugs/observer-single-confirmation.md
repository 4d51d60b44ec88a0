# One source kept an observer in phase `syncing`

**Found by** an independent tester. The first source supplied every epoch with `is_caught_up: false`, and `latest` gave 503 beside a healthy second source. By
the code, a fork on a source that supplied nothing went unnoticed too.

**Cause.** Only the claim of the selected source counted.

**Fix.** Every source can confirm the tip, unless its epoch is behind the verified one, or well behind the claim of a source that works. Each reported hash is
compared with the stored one, and a difference is a source warning. `/metrics` counts those.

A skip to a later verified epoch ends all confirmations of the tip.

**Cost.** None.

**Tests.** `test_any_source_confirms_the_tip`, `test_frozen_source_does_not_confirm_a_tip_that_another_has_passed` and
`test_unused_source_on_another_chain_is_named` in `tests/observer/test_follower.py`.
