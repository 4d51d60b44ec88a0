# A retired key regained control

**Found by** an independent tester of steering.

**Symptom.** The old key had scheduled a rotation to itself. It took effect after the operator had replaced that key.

**Cause.** A change was authorized only when it was accepted.

**Fix.** Under protocol 2, a block that changes the steering keys or their threshold withdraws every change that is not yet
due. Under protocol 1, `submit` reports the changes that remain, and fails.

**Cost.** The new keys must sign any remaining change again.

**Test.** `tests/chain/test_steering.py`.
