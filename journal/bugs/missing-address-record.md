# An unregistered peer could not give the address of the only public node

**Found by** the campaign of [ordinary events](ordinary-events.md), seed 6319.

**Symptom.** A registry of two halted with both members running. The member behind NAT did not know the address of the public one. Both
were in contact with a former public founder. A public newcomer named with `--peer`, as the status advises, did not help either.

**Cause.** The member [asked that peer](unknown-public-address.md), but it had no record to return. A registered public node publishes
only to other registered ones, and ignored the peer's request for its record. A sole public node that restarted in a stall had no
record at all, because only members could test its reachability.

**Fix.** A public node answers the request of an unregistered peer with an account or a ticket, at most every 22 s. That peer also asks if
the node sends from an address that the stored record does not list. In a stall, a ticket holder can test a node's reachability.

Publishing to all contacts in a stall was rejected without a measurement: a newcomer that sent first is no contact of the public node.

**Result.** On real processes, the only public node moved and the member named only a newcomer. The mesh stayed halted for the 240 s of
the run before the fix, and resumed after 126 s with it (one run each). Simulated, it resumes after 127 to 135 s: the stall must be
detected, and lookups back off.

**Tests.** `tests/membership/test_missing_address_records.py`, and seed 6319 in `tests/testbed/simulator/test_ordinary_events.py`.
