# A node kept sending from its old address

**Found by** an independent tester, on real processes behind Linux routers. After a new IPv6 prefix or default route, a node got no reply until it was restarted, and a mesh that needed it halted.

**Cause.** A reply must leave from the address that the peer sent to, so the socket stored that address for each remote host. Only a failed send or a new datagram replaced it. An old address that stays configured causes neither.

**Fix.** An entry expires after 150 s, which outlasts a lease. When the source of a default route changes, its entries are deleted, and it gets no new ones for 30 s, since datagrams can still arrive at an address from which none can leave.
A changed local address also starts the reachability test at once, and a new public address resets the limit on retries.
The tester's suggestion, a lifetime of a few seconds, would cut a public node with a secondary address off from silent peers behind NAT.

**Cost.** Up to four route queries a second, which send nothing. A change of only a more specific route takes up to 150 s.

**Tests.** `tests/network/test_reply_sources.py`, and `test_idle_node_publishes_a_new_local_address_within_seconds` in `tests/network/test_connectivity.py`.
