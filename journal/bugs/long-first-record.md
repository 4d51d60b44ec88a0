# `prepare` skipped a corpus whose first record was long

**Found by** an independent tester of the connectors, from the code.

**Symptom.** A `.json` file with one object per line was skipped with a warning and exit status 0 if its first record was above 1 MiB and
unusable. That held even if the file was nearly all of the input, or its other records had a text field.

**Cause.** [The test for a corpus](skipped-corpus-files.md) read only the first mebibyte, so it saw one line and took the file for a single object.

**Fix.** It reads the lines after the first record, whatever that record's length.

**Test.** `test_json_corpus_with_a_long_first_record_is_not_skipped` in `tests/learning/data/test_prepare.py`.
