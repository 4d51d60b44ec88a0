# One requester drew the same slice without limit

**Found by** a developer, who split the served bytes of `uneven-links-with-joiners` by requester (simulated).

**Cause.** The limit per requester applied only to voters without a missed heartbeat. One `drain_servers` attacker drew 355 kB in two
epochs, three times as much as four newcomers together, and left the servers no room for a failed round.

**Fix.** A server sends one chunk to one peer at most twice per epoch, or per four windows of an overdue epoch.

**Cost.** A peer that loses both copies must ask another server, or wait. An attacker that asks for different chunks still gets a share
of the seventh of the cap that a server gives to downloads.

**Open.** In epochs of 180 s, that attacker's requests alone bring a public node 38 kB and more. No receiver can stop them, and the checker
leaves out only the bytes of flooding attackers. `tests/consensus/test_traffic_cap.py` has the expected failure.

**Test.** `test_server_sends_one_slice_to_one_peer_at_most_twice_per_epoch` in `tests/sync/test_serving.py`.
