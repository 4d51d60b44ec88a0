# A rotation made revoked invitations valid again

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** `loom steer rotate` always names an admission key. With an earlier one, its revoked invitations showed as unused, and their holders registered.

**Cause.** An invitation counted as revoked only because its key was not the current one, and the chain forgot earlier keys.

**Fix.** The chain keeps the retired keys, 96 bytes each, and a successor inherits them. It refuses a rotation to one. A scheduled rotation whose key has been retired since changes only the steering keys.
Keys that a run of an earlier release has retired are not known.

**Test.** `test_rotation_never_restores_a_retired_admission_key` in `tests/chain/test_steering.py`.
