# A skipped record was stored in part

**Found by** an independent tester of clients and connectors.

**Symptom.** Of a record with 4.5 million characters and a final NUL, 4,194,304 were stored, without a separator before the
next one.

**Cause.** The check for special tokens dropped chunks, not documents.

**Fix.** All chunks are checked before the first is stored. Such records are encoded twice.

**Test.** `test_long_record_with_a_special_token_is_skipped_whole` in `tests/learning/data/test_prepare.py`.
