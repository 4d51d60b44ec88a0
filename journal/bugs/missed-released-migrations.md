# A true successor was called none

**Found by** an independent tester of the operator's tools, with a node that had missed two migrations by release 0.2.0.

**Cause.** A genesis of that release names only its direct predecessor, and later ones inherit that gap. `loom migrate --genesis` could not
link the stored run to the new one, and said that the file "is no successor".

**Fix.** It says so only if that is certain. Otherwise it names the `genesis-ID.json` of the oldest known predecessor, to be followed first. Each
such step is checked by its hash. Accepting the file without that link would let a mistyped path retire a node from its run.

**Test.** `test_node_that_missed_two_migrations_of_release_0_2_0_is_told_which_genesis_to_follow` in `tests/cli/test_migrate.py`.
