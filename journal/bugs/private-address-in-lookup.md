# A stolen secret revealed private addresses

**Found by** a review of [the key exchange](../key-exchange.md#lookups-keep-the-static-keys).

**Cause.** A lookup without a session is encrypted with static keys, and it held the requester's address behind its router. The reply held the target's if both shared that router. All else in them is visible to an eavesdropper, or public.

**Fix.** A private address travels only under session keys. A lookup without a session omits it, and so gets none. If the reply shows that both nodes share a router, the requester repeats the lookup after a handshake.
A handshake before every lookup would hide the rest too, but added up to 0.19 of the cap to the fullest window.

**Cost.** Such a lookup is about six bytes shorter. Two nodes behind one router may need one handshake and one lookup more. A public requester gets no reply, so it reaches such a neighbor at its fourth attempt, unless the router forwards its own public address.

**What remains.** The stolen secret still decrypts these lookups and forges them, which misdirects no message. A public node behind a forwarded port lists its private address in its signed record, which any member can fetch.

**Test.** `test_stolen_secret_reveals_no_private_address` in `tests/network/test_neighbors.py`.
