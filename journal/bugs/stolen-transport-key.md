# A Join could take another node's transport key

**Found by** an independent tester of the guards, as a lead. The holder of an invitation could register a waiting newcomer's transport
key, and the newcomer then needed a new key.

**Cause.** A Join proved possession of its signing key only.

**Fix.** Protocol 2 accepts only a `ProvenJoin`, which adds an XEdDSA signature of the transport key over the identity. It is verified as
Ed25519 under the converted key, so existing keys and tickets stay valid. A proof only in a dispute was rejected: a node finds its
account by its transport key, and would act as the attacker's account until then.

**Cost.** 66 bytes per Join, so the smallest body holds three instead of four.

**Test.** `tests/chain/test_transport_key_possession.py`.
