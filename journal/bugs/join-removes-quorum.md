# A join could leave the live members short of a quorum

**Found by** a review of the membership rules.

**Symptom.** With two of seven nodes absent, a join raises the quorum from five to six. If the newcomer then stops, the run
pauses before it can evict anyone.

**Fix.** Under protocol 2, a block refuses a registration while the earlier members with under three misses would be no quorum of the
larger registry. It does not if no eviction could help: in a registry of up to four, or if all public nodes are absent.

**Cost.** Such a newcomer waits for the evictions, for about ten epochs.

**Test.** `tests/chain/test_join_liveness.py`.
