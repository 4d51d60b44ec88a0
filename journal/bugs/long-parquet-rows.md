# Long Parquet rows exceeded the memory bound

**Found by** an independent tester of clients and connectors.

**Symptom.** 64 rows of 8 MB took 2.5 GB, against 1 GB.

**Cause.** 32 rows became Python strings at once, at four bytes per character.

**Fix.** Four rows are read at once, and one is converted.

**Test.** `test_parquet_reader_holds_few_long_rows_at_once` in `tests/learning/data/test_prepare.py`.
