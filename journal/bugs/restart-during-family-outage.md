# A restart during an IPv4 outage halted a mixed mesh

**Found by** an independent tester, on real processes with IPv4 and IPv6. The only dual-stack public node restarted during an IPv4 outage. Two blocks after the outage, the run halted, and a restart of all nodes did not resume it.

**Cause.** A public node keeps its class while only the primary family is silent, but that guard read a record that a new process lacks. The node reported no IPv4, and the chain finalized that class.
The homes with only IPv6 then had no aggregator, so no block could hold the correction.

**Fix.** In that situation, a new process adopts its stored record. Without one, it reports no class while the chain lists it as public with both families. It repeats the test at least every 30 s.

**Cost.** A restart no longer demotes a public node whose primary family has a route but stays silent. Removing that route does.

**Limit.** The chain still accepts a class that leaves needed members without a public node, such as that of a node that restarts with no IPv4 route. Refusing it needs a new chain rule.

**Test.** `test_public_node_that_restarts_during_an_outage_of_the_primary_family_keeps_its_class` in `tests/network/test_dual_stack.py`.
