# Dual-stack meshes used only the founders' address family

**Found by** an independent tester, on real processes with IPv4 and IPv6.

| Symptom | Cause | Fix |
|---|---|---|
| An outage of one family halted a mesh in which every node had both | The genesis has one address for each founder, and nobody looks up a node that answers. So no home learned the other address, or tested that family | A founder with a public address in the other family sends its record to its active peers, and with each reachability test that it helps in. A new helper in an untested family starts a test, which waits for both families |
| Without a fault, members with only IPv6 stopped the training | The only public node with IPv6 had no helper in that family, so the chain listed it without IPv6 | Members help in a family that has no other public node |
| The departure of the last dual-stack public node halted the run for good | A public node with only IPv4 remained, so the chain removed the leaver, whose return then needed a block | Such a departure waits while the quorum needs the members that it would cut off (protocol 4). My first fix only kept the leaver registered, so the run still paused until its return |

A public node also keeps its class while only the primary family is silent. Otherwise an outage of ten minutes would leave the chain without a public node.

**Cost.** One record and its acknowledgement for each test that a dual-stack founder helps in. A node with a route but no answer in the second family needs all four rounds of a test.

**Limits.** The chain still registers a newcomer that can connect to no public node, and an invitation from a data directory names one address for each public node.

**Tests.** `tests/network/test_dual_stack.py` and `tests/chain/test_dual_stack_departures.py`.
