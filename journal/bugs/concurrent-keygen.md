# Two commands replaced a new key

**Found by** an independent tester of the volunteers' tools: one of two concurrent `loom keygen` commands reported a key that the
other then replaced.

**Cause.** The test for the file and the rename were separate steps. `loom init` wrote the genesis in the same way.

**Fix.** The name is created exclusively just before the rename. A hard link would be one step, but FAT has none. A crash between
the two steps leaves an empty file, which is reported as damaged; no key was reported by then.

**Test.** `test_key_that_appears_during_a_creation_is_not_replaced` in `tests/cli/test_restored_keys.py`.
