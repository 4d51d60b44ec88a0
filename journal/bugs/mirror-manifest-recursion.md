# A mirror's manifest ended the node at every start

**Found by** an independent tester. A `checkpoints.json` with 1,500 nested arrays raised `RecursionError`.

**Cause.** Its decoder, unlike that of the API's responses, did not catch that error.

**Fix.** The node ignores such a mirror, like any other invalid one.

**Cost.** None.

**Tests.** `test_deeply_nested_manifest_is_ignored` in `tests/cli/test_publish.py`.
