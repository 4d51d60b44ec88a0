# A ban lost its node and its reason when the account expired

**Found by** an independent tester in a browser. After 384 epochs and a Join, the row became "Expired account | unknown". A removed key that had never joined was on the leaderboard.

**Cause.** An expired account kept only `is_banned`.

**Fix.** It also keeps the offence, the epoch and the identity, which no rule reads, and a successor inherits them. The leaderboard omits keys that never joined, and a long list of bans links to all accounts.

**Cost.** Up to about 180 bytes of state for each expired ban (calculated). Bans that a run of an earlier release hands over have no reason.

**Tests.** `tests/chain/test_membership.py` and `tests/api/test_dashboard.py`.
