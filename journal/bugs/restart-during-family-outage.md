# A restart during an IPv4 outage halted a mixed mesh

**Found by** an independent tester, on real processes with IPv4 and IPv6. The only dual-stack public node restarted during an IPv4 outage. Two blocks after the outage, the run halted, and a restart of all nodes did not resume it.

**Cause.** A public node keeps its class while only the primary family is silent, but that guard read a record that a new process lacks. The node reported no IPv4, and the chain finalized that class.
The homes with only IPv6 then had no aggregator, so no block could hold the correction.

**Fix.** In that situation, a new process adopts its stored record. Without one, it reports no class while the chain lists it as public with both families. It repeats the test at least every 30 s.
My first fix required a route in the primary family, and the run still halted if the host had also lost its IPv4 address (real, one run). So the only public node with both families keeps its class even without that route.

**Cost.** A restart no longer demotes a public node whose primary family stays silent. Removing the route does, if the chain lists another public node with both families.

**Limit.** The chain still accepts a class that leaves needed members without a public node, as when several public nodes with both families all lose their IPv4 route. Refusing it needs a new chain rule.

**Tests.** Those in `tests/network/test_dual_stack.py` with `keeps_its_class` in their name. One is an expected failure for the limit.
