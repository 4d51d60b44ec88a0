# A source could roll a client back

**Found by** independent testers of the clients and of storage.

**Symptom.** A replayed `latest` gave epoch 0 to a client that trusted epoch 22, and epoch -1 passed `verify`.

**Cause.** The claim was neither bounded nor compared with what the client had verified.

**Fix.** The latest epoch is at least the highest verified one. A client that sees a second certified history raises `ForkError`.

**Tests.** `test_latest_epoch_never_precedes_the_trusted_one` and `test_client_stops_at_a_second_certified_history` in `tests/cli/test_untrusted_sources.py`.
