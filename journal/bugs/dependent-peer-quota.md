# The serving quota was smaller than the chain's growth

**Found by** an independent tester of the fixes to the traffic cap, after [the first fix](sole-server-limit.md).

**Symptom.** In a run that 0.2.0 had created, with one public node, a node behind a symmetric NAT was suspended for 20 epochs. Its lag
grew from 17 to 29 epochs in the next 280 (real processes).

**Cause.** The public node's window held 24 to 37 of 77 kB, but the rest was set aside for the quotas of other accounts. Serving got
its own quota of 6.9 kB and little more, while a delta and its entry took 14 kB. Three related mistakes:

- The guaranteed link time was divided by the registry's size, although only public nodes can serve such a peer.
- Newcomers, and nodes behind a symmetric NAT in both address families, did not count as dependent on public nodes.
- A throttle ended with the requester's next finalization, which a lagging node does not reach.

**Fix.** The public nodes together guarantee such peers the chain's growth for each of them, and once more. A throttle ends when
the requester learns of a later block.

**What failed.** That passed in the simulator, but real processes still fell behind. The node had been suspended before it had
classified its NAT, so the chain listed it as punchable. One or two public nodes now count every lagging peer as dependent. The
two open requests per source were the next limit; a catch-up from one or two sources now has four. The node then caught up in
about 45 and 155 epochs (two runs on a loaded machine).

**Cost.** While such a peer lags, a public node has less room for repairs and failed views.

**Test.** `tests/sync/test_sole_server.py`, `tests/overlay/test_resolver.py` and `tests/network/test_flow_control.py`.
