# A migration lifted a ban

**Found by** an independent tester of recovery.

**Symptom.** A banned key among `--members` voted and earned credit again.

**Cause.** Founders start without bans, and nothing compared them with the inherited accounts.

**Fix.** A genesis of version 4 with a banned founder can be neither created nor read.

**Cost.** None.

**Test.** `tests/chain/test_successor.py`.
