# `loom replay URL` could replay another block than it had verified

**Found by** a review of the clients.

**Symptom.** For a run of an earlier release, a server could answer the check against `--trusted-checkpoint` with the true block, and the replay with another certified one.

**Cause.** The frozen readers fetch the block again, and bind only its parent to the checkpoint.

**Fix.** The command gives them the verified entry instead of a second response.

**Test.** `test_replay_uses_the_block_that_it_has_verified` in `tests/cli/test_untrusted_sources.py`.
