# A backup from before a migration forked the successor

**Found by** an independent tester of restores. After `rm -rf DIR/*`, a restore and `loom migrate --genesis`, a founder got the
initial vote log of a successor in which it had already voted.

**Cause.** The [marker](copied-store.md) of the old store's clean stop stayed in the data directory, since `*` omits hidden files and
a start removed only the marker of its own store. The restored store therefore counted as moved. The same held without a migration,
if the key had run with an empty store in between.

**Fix.** A start removes every marker in the data directory. A migration replaces the old store's markers before it writes the
successor's log, and checks them even if the old database is missing.

**Cost.** If the old store is copied to another disk after a migration, a replacement of that successor needs `--first-start`.

**Tests.** In `tests/cli/test_restored_keys.py`: `test_backup_from_before_a_migration_gives_the_successor_no_second_log` and
`test_store_restored_after_the_key_has_run_with_another_store_has_no_log`.
