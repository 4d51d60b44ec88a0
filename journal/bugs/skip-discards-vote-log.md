# A skip discarded an intact vote log or nonce

**Found by** an independent tester of storage. An invited node with a damaged database, and a newcomer killed during its `Join`,
abstained and halted a mesh that needed them.

**Cause.** Skipped certificates may hold votes that the log lacks, so every skip discarded both the log and the nonce.

**Fix.** A log that is not older than the skipped epochs stays, since none of their certificates could outdate it. A node does not
skip to a state that registers its nonce: it reads every entry, as with a log. Starting a log from that state was rejected, because
it would miss the votes that reveal a rollback. A nonce is also submitted only after its write is synced.

**Cost.** Such a newcomer reads the ledger since its `Join`.

**Tests.** The `test_joiner_keeps_` and `test_nonce_is_submitted_` tests in `tests/sync/test_lost_vote_log.py`.
