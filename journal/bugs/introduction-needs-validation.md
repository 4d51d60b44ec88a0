# An introduction waited for a challenge that its receiver could not read

**Found by** an existing test, once [its NATs counted as punchable](sole-helper-misclassifies-nats.md).

**Symptom.** The only public node restarted without its ledger, and never learned of its peers.

**Cause.** They had never validated its address, so their introductions waited for a challenge. That carried only a key prefix,
which the empty ledger could not resolve.

**Fix.** After an introduction, path messages carry the whole key until the peer has answered.

**Test.** `test_only_public_founder_without_a_ledger_learns_its_peers_from_their_polls` in `tests/sync/test_lost_vote_log.py`.
