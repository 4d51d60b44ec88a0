# Most peers ignored a returning node for ten minutes

**Found by** the campaign of [ordinary events](ordinary-events.md), seed 2174.

**Symptom.** A node whose account had expired got 2.5 kB per epoch from nine peers, and never caught up.

**Cause.** A node that only doubts its account introduces itself every ten minutes. Those messages were lost while the public nodes were
down, and the next time stayed fixed although the ledger then showed that the account was gone.

**Fix.** The interval follows the current ledger: one minute without an account.

**Test.** `test_lost_introduction_is_repeated_a_minute_after_a_node_learns_that_its_account_has_expired` in `tests/network/test_connectivity.py`.
