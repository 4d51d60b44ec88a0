# `loom data import-model` ignored added tokens

**Found by** an independent tester. The imported model read each indentation of the shards as `<tool>`.

**Cause.** Only the vocabulary, the merges and the normalization were compared.

**Fix.** Ordinary added tokens must be equal. A special one may be missing on one side, as the fill-in-the-middle markers are, but its id must have no other content.

**Cost.** None.

**Tests.** `test_other_added_tokens_are_refused` in `tests/learning/test_model_import.py`.
