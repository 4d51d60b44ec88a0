# The only public founder could not hear its peers after losing its database

**Found by** an independent tester of the core. Three invited nodes behind NAT kept sending, and the run stayed halted.

**Cause.** A datagram names its sender by a key prefix, and the founder's empty ledger had no such key. It also knew nobody to poll.

**Fix.** In a pause, an invited node introduces itself with every eighth unanswered poll of a peer. A node that is catching up polls
those who poll it with a later epoch.

**Cost.** One ticket proof per eight such polls. In the simulator, recovery took about 330 s with 14 s epochs, mostly because servers
limit a registered node until the pause has lasted twelve epochs.

**Test.** `test_only_public_founder_without_a_ledger_learns_its_peers_from_their_polls` in `tests/sync/test_lost_vote_log.py`.
