# Transport signatures had a biased nonce

**Found by** an independent tester, who recovered 1,000 nonces with the secret key. All lay in one known half of the range. No exploit is known, since a key signs only its identity.

**Cause.** `cryptography` multiplies the base point only by a clamped scalar, so that served as the nonce.

**Fix.** The nonce is a hash of 512 bits modulo the group order, as in XEdDSA, and stays deterministic. libsodium does all arithmetic on the scalars and points, which Python's integers did in variable time.
Verification is unchanged, so every stored signature stays valid.

**Cost.** PyNaCl is a new dependency.

**Test.** `test_nonces_of_transport_signatures_cover_the_whole_range` in `tests/chain/test_transport_key_possession.py`.
