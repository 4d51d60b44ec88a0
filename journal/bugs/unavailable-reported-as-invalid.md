# Unavailable data was reported as an invalid chain

**Found by** independent testers of the clients and of storage.

**Symptom.** One 503, or a directory in catch-up, made `verify` exit 1. A node in catch-up denied saved epochs and refused named ones.

**Cause.** Missing data raised the same error as a failed check.

**Fix.** Missing data raises `ApiError` or `FileNotFoundError`, and exits 2. A named epoch needs no `latest`.

**Tests.** `test_absent_data_is_no_failed_check` and `test_node_in_catch_up_serves_named_epochs_and_denies_none` in `tests/cli/test_untrusted_sources.py`.
