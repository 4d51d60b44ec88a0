# A forged state crashed nodes that caught up

**Found by** an independent tester of the guards.

**Symptom.** A member's forged block named a state with 20,000 nested arrays. The receiver exited with `RecursionError`.

**Cause.** `EpochSettings` permitted unknown fields, which msgspec skips recursively. The block was also taken from a sender
that nobody had asked, as were entries.

**Fix.** `EpochSettings` forbids unknown fields. A walk over the types of messages, states and entries found no other of
unbounded depth, and is now a test. Path messages and the API's JSON permit unknown fields, and their decoders already catch
the error. An array header that claims 2^32 items allocates nothing in msgspec 0.19 to 0.23. The assembler decodes without a
handler, but only its own encodings and certified digests.

A chunk without a digest is now accepted only from a source that was asked for it.

**Cost.** A late reply to a cancelled request is not used for its successor.

**Test.** `tests/chain/test_peer_decoding.py`, and `test_chunk_without_a_digest_is_taken_only_from_a_source_that_was_asked`
in `tests/overlay/test_resolver.py`.
