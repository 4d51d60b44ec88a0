# A newcomer could not replace the last public node

**Found by** an independent tester of the core. [Substitute relays](substitute-relays.md) covered only nodes with an account.

**Symptom.** The only public node was lost. The mesh stayed paused although every member named a new public node with `--peer`.

**Cause.** Aggregation needs a node id, and only registered public nodes answered lookups or forwarded a Join.

**Fix.** In a stall without a registered public node, the named peers hold the address records. The members punch holes through
them, and the first punchable ones aggregate. A public newcomer sends its Join to the leaders if the mesh has at most two relays.
Letting the newcomer aggregate was rejected: the leader's body, which holds its Join, would have had no path to the voters.

**Limit.** A quorum must be able to punch holes. Otherwise the newcomer [relays](relayed-members.md).

**Test.** `test_public_newcomer_resumes_a_mesh_whose_public_node_is_lost` in `tests/membership/test_departure_liveness.py`.
