# A banned node stayed in `syncing` in a successor

**Found by** an [independent tester](../checks-of-protocol-4.md), as a lead.

**Cause.** The status looked for the node's id among the bans. A successor keeps a banned key as an expired account, which has no id, and peers ignore its polls.

**Fix.** The status asks whether the key is banned. That was not repeated on real processes.

**Test.** `test_ban_of_a_key_without_an_account_is_reported` in `tests/node/test_status_reporter.py`.
