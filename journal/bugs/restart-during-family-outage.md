# A restart during an IPv4 outage halted a mixed mesh

**Found by** an independent tester, on real processes with IPv4 and IPv6. The only dual-stack public node restarted during an IPv4 outage. Two blocks after the outage, the run halted, and a restart of all nodes did not resume it.

**Cause.** A public node keeps its class while only the primary family is silent, but that guard read a record that a new process lacks. The node reported no IPv4, and the chain finalized that class.
The homes with only IPv6 then had no aggregator, so no block could hold the correction.

**Fix.** In that situation, a new process adopts its stored record. Without one, it reports no class while the chain lists it as public with both families. It repeats the test at least every 30 s.
My first fix required a route in the primary family, and the run still halted if the host had also lost its IPv4 address (real, one run). So the only public node with both families keeps its class even without that route.

**Cost.** A restart no longer demotes a public node whose primary family stays silent. Removing the route does, unless the node is the first one below.

**Second fix.** If several public nodes with both families all lost their IPv4 route, each relied on the others, and all gave up their class. None can test another's route, so the one with the lowest key that is not silent now keeps it.
That node stays listed as public in IPv4 for as long as it lacks the route, like one whose packets are dropped.

**Tests.** Those in `tests/network/test_dual_stack.py` with `keeps_its_class` in their name.
