# An overwritten genesis counted as a migration

**Found by** an independent tester of the operator's tools, who copied the successor's genesis over a node's own. `loom migrate --genesis`
then printed "needs no migration", although the node had no weights or vote log in the successor, and did not serve the old run.

**Cause.** The command compared only the two genesis files.

**Fix.** It fails if a store belongs to an ancestor whose genesis is missing, and names the file to copy back. A restore can
leave such a store too, so a current store that a migration has written is exempt.

A genesis of 0.2.0 names only its direct predecessor. The error for a node that has missed two such migrations now says to follow each in turn.

**Test.** `test_overwritten_genesis_is_no_migration` in `tests/cli/test_second_migration.py`.
