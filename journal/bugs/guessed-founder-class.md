# Founders behind symmetric NATs kept a guessed class

**Found by** an independent tester, on real processes. With one public node, three such founders reported `punchable` for four and a half minutes, fell behind and were evicted.

**Cause.** One observer cannot tell the two kinds of NAT apart, so a node kept its listed class for five tests. That was meant for a class that a test had found. For a founder without an address, the genesis only guesses it.

**Fix.** Such a founder presumes only the result that its previous process has stored. Otherwise it starts like a newcomer: `punchable` if its router keeps the port, and else `outbound_only` until it has punched a hole to a member.

**That was half of it.** With the right classes, one of the three still fell 18 and 20 epochs behind in two runs, and 15 in a third (real). A trace showed the public node's uplink full: 15 kB of gossip waited, so members
requested the same operations again as control messages, and the offers of a catch-up waited for seconds behind those. The server asked for slower epochs only after twelve epochs of a download.
It now asks at once if a dependent member lags while its own queue exceeds one epoch of its uplink. The bounds on slow epochs are unchanged.

**Cost.** Such a mesh has slower epochs while a member lags. With one public node, a founder behind a punchable router that changes the port is listed as `outbound_only` at first.

**Tests.** `tests/sync/test_backlogged_server.py`, and `test_founders_behind_symmetric_nats_do_not_presume_the_class_that_the_genesis_has_guessed` in `tests/network/test_sole_helper.py`. The simulator missed the bug because its founders declare their true class.
