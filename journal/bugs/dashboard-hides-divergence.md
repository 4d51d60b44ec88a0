# An open dashboard hid a divergence from a newcomer

**Found by** an independent tester of clients: the founders raised the divergence alarm, and a newcomer with the same loss did not.

**Cause.** The dashboard had the syncing node evaluate epoch 0. The monitor took its earliest loss for the epoch at which it began to
follow the chain, so it never asked its peers.

**Fix.** The monitor uses the epoch at which the node first caught up. The tester's script passes on real processes.

**Test.** `test_newcomer_surveys_its_peers_although_it_evaluated_the_initial_weights` in `tests/api/test_monitor.py`.
