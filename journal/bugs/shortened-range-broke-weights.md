# A mirror that shortens ranges broke the download of imported weights

**Found by** an independent tester, from reading the code.

**Symptom.** Each download had the wrong hash.

**Cause.** The offset advanced by the requested length, not by the received one.

**Fix.** It advances by the bytes received.

**Test.** `test_initial_weights_download_from_a_mirror_that_shortens_ranges` in `tests/learning/data/test_shards.py`.
