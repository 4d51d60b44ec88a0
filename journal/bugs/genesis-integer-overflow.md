# An oversized integer in a source's genesis ended its clients

**Found by** an independent tester. An observer exited with `OverflowError`, and never tried its second source.

**Cause.** MessagePack, and thus the hash of the genesis, takes no integer above 64 bits. The client caught only `ValueError`.

**Fix.** It reports an unexpected response, for a genesis of any version. `Genesis.run_id` raises `ValueError`, which covers files and invitations.

**Cost.** None.

**Tests.** `test_genesis_that_cannot_be_hashed_is_an_api_error` in `tests/api/test_client.py`, and
`test_genesis_with_an_oversized_integer_has_no_run_id` in `tests/cli/test_observe.py`.
