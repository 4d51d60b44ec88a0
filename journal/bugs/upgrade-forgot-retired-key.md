# An upgrade from 0.4.0 forgot the retired admission key

**Found by** an independent tester of the [refusal of retired keys](retired-admission-key.md).

**Symptom.** A key that was retired under 0.4.0 was accepted again after the upgrade, and its revoked invitations became valid.

**Cause.** The states of earlier releases list no retired keys, so the successor inherited none.

**Fix.** The conversion retires the genesis's admission key if the state has another.

**What stays open.** A key that was both set and retired by steering, or that an earlier run had, is only in old entries. Nodes prune those, and all must derive the same successor, so a scan cannot be used.

**Test.** `test_successor_inherits_the_retired_admission_key_of_the_genesis` in `tests/cli/test_released_migrations.py`.
