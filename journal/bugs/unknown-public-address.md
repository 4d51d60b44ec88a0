# Members never learned the address of the only public node

**Found by** the campaign of [ordinary events](ordinary-events.md).

**Symptom.** One public node replaced another while most members were down. Epochs then took minutes, and the run stalled, although
both public nodes ran.

**Cause.** Only registered public nodes were asked for addresses, and the members knew only the unregistered one.

**Fix.** A node that has the address of none of them asks its other contacts, as it does [in a stall](newcomer-replaces-public-node.md).

**Test.** `test_members_look_up_the_only_public_node_at_an_unregistered_one` in `tests/membership/test_departure_liveness.py`.
