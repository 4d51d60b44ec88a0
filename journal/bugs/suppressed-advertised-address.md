# A new default source paused the mesh for 30 s

**Found by** an independent tester, on real processes behind Linux routers. The only public node gained a second address, which became the source of its default route. No block followed for 31 s, although its advertised address still worked. Release 0.4.0 had no pause.

**Cause.** The fix of [stale-source-address.md](stale-source-address.md) sends nothing from a replaced default source for 30 s. The homes' NATs drop replies from the new one.

**Fix.** The address that the node advertises at its start is never suppressed. In the tester's script, the longest gap between blocks fell to 1.5 s (real, one run).
Sending from both addresses would cover more cases, but the copies would exceed the traffic cap.

**Limits** (from the code, not measured). The pause remains if the replaced address is not the advertised one, as behind port forwarding. If datagrams arrive at the advertised address but can no longer leave from it, its peers get no reply, as in 0.4.0.

**Test.** `test_replaced_default_source_replies_only_if_advertised` in `tests/network/test_reply_sources.py`.
