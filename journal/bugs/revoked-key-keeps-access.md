# A revoked key kept receiving checkpoints

**Found by** an independent tester of the guards.

**Symptom.** A newcomer that had contacted its peers followed the chain, with all weights, after `steer revoke` and `steer
remove`.

**Cause.** Peers verified a credential once and kept only the transport key.

**Fix.** Peers keep the proof and the key on which it rested, and compare them with the current state at each use. No
signature is verified again. That also covers an expired or used invitation, a new admission key, and the second transport
key of an account that has registered.

**Cost.** Two hashes per datagram of an unregistered holder. A download stops when its invitation expires; that key could
not have registered.

**Test.** `test_holder_loses_access_with_its_credential` in `tests/sync/test_ticket_holders.py`.
