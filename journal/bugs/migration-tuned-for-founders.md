# `loom migrate --config` tuned the settings for the founders alone

**Found by** an independent tester, by reading the code.

**Symptom.** With one founder of a run that was planned for 500 nodes, `group_count = 8` was refused.

**Cause.** The file was tuned and checked for the number of founders, and only the plan was made for all members.

**Fix.** Both use `Inheritance.node_count`.

**Test.** `test_configured_settings_are_tuned_for_all_members_although_few_are_founders` in `tests/cli/test_second_migration.py`.
