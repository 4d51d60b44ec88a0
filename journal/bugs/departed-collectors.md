# An era outlived its attestation collectors

**Found by** an independent tester of the core.

**Symptom.** After the older of two public nodes had left, none of 41 blocks merged an update.

**Cause.** Collectors are the public members of the era, which went on unless a fifth of all attesters had left.

**Fix.** Under protocol 2, an era also ends when most of its public members are gone, when it has none and a candidate
is public, or when a fifth of the registered candidates are not in it.

**Cost.** More eras, each of which resets the residuals. A new public node collects only after 16 epochs.

**Test.** `test_mesh_finalizes_and_merges_after_its_public_node_is_replaced` in
`tests/membership/test_departure_liveness.py`.
