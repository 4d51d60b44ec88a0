# Offers and refusals kept a holder's uplink full

**Found by** an independent tester, on real processes.

**Symptom.** A member that had been paused for 22 s applied no delta for 40 to 110 s. Its server spent the whole uplink on messages of 56 bytes, and the mesh's epochs took twice as long.

**Cause.** A holder refuses a request while over 2,000 bytes are queued, and then queued a new offer. Each offer drew another request. Once about 24 offers circulated, they and their refusals
alone kept the queue above the limit.

**Fix.** An offer joins only a queue that would admit its request. Until then the holder keeps it, once per peer and chunk. One offer per peer and stream would not suffice: 60 clients with one query each
started the same loop (simulated).

**Cost.** A timer per busy holder. An offer leaves no later than before, since it waited behind the same bytes.

**Test.** `test_offers_and_refusals_do_not_keep_the_queue_of_a_holder_full` in `tests/overlay/test_resolver.py`.
