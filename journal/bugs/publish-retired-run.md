# `loom publish` published the retired run after a migration

**Found by** an independent tester. No node of the successor accepted the mirror, and every later publication to it was refused.

**Cause.** A directory's default run is the latest one with a block. Commands for a running mesh overrode that only for a run of an earlier release.

**Fix.** They always select the run of the directory's `genesis.json`. A publication also replaces a run that its own continues,
[if that is authentic](failed-publish-deletes-mirror.md).

**Cost.** None.

**Tests.** `test_publication_after_a_migration_replaces_the_retired_run` in `tests/cli/test_publish.py`.
