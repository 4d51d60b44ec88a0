# A node crashed after the group count fell

**Found by** the campaign of [ordinary events](ordinary-events.md).

**Symptom.** `IndexError` in the exchange, after a registry of six had shrunk to four.

**Cause.** The exchange of a finalized epoch stays open to serve peers. When it computed a deadline, it looked up its groups in
the latest blocks, which belonged to a later era with fewer groups.

**Fix.** It ignores blocks after its own epoch.

**Test.** `tests/exchange/test_finalized_exchange.py`.
