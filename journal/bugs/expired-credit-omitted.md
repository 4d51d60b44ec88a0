# The API omitted expired accounts

**Found by** independent testers of the clients and of storage.

**Symptom.** `/v1/credits` summed to 900, and `loom credits` to 917.

**Cause.** Each interface listed the accounts itself.

**Fix.** All use `chain/accounts.py`.

**Tests.** `test_credit_views_include_expired_accounts` in `tests/cli/test_untrusted_sources.py`.
