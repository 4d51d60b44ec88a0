# A small mesh outran its newcomers

**Found by** two independent testers, as a lead, and by the campaign of [ordinary events](ordinary-events.md).

**Symptom.** Newcomers of a sole founder stayed unregistered for hundreds of epochs. So did nodes behind a symmetric NAT with one or
two public nodes.

**Cause.** With short tasks, an epoch takes about as long as one uplink needs for one delta. One server then cannot send the
backlog too. With 16 s tasks and no other change, all six failing seeds passed.

**Fix.** If such a server has seen a download last 12 epochs, it asks the registry to delay its commit votes. Epochs then grow
to the time of four deltas on the planned uplink, and to at least 1 s. Each voter limits the slow epochs with [a token bucket per server](hostile-slowdown.md). On
real processes, three newcomers registered in 39 epochs instead of 117 (one run each, on a loaded machine).

**Cost.** A mesh with short tasks runs up to four times slower during such a download. A peer that never catches up, or a hostile
one of two public nodes, can cause that for one snapshot's worth of epochs and for an eighth of all later ones. Release 0.2.0 ignores the request.

**Test.** `tests/sync/test_catch_up_rate.py`.
