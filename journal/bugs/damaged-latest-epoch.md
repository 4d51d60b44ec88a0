# One damaged record read as an empty chain

**Found by** independent testers of the clients and of storage.

**Symptom.** `export` and `migrate` took the untrained model, with exit status 0.

**Cause.** A corrupt `latest_epoch` record read as absent, and absent as 0.

**Fix.** The epoch then follows from the stored entries.

**Tests.** `test_corrupt_latest_epoch_follows_from_the_entries` in `tests/cli/test_untrusted_sources.py`.
