# `loom steer remove` could not name an expired account

**Found by** the developers, from the code.

**Symptom.** `loom credits` lists only the key hash of an expired account, such as a former member that is no founder of a successor. Its owner
can return without a ticket, but the command took only a public key or a member file.

**Fix.** It also takes a key hash. A [mistyped one](mistyped-removal.md) would ban nobody, so `--source` must show an account with that hash.

**Test.** `test_expired_account_is_removed_by_its_listed_key_hash` in `tests/cli/test_successor_credit.py`.
