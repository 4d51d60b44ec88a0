# Stale bases in a run's first epochs

**Found by** the developers, as what the [chain's pace](chain-pace.md) and the [first start](../first-start.md) had left open.

**Cause.** The pace needed three leaders that had each measured three epochs. Until then, a slow node trusted its own estimate.
A founder trained on checkpoint 0 after five confirmations, although the others could be a quorum.

**Fix.** The first leader that has finished a task declares its duration, and one declaration makes a pace. Before that, a node assumes
at most the shortest estimate of three peers, or the planned one. A founder trains once so many peers have confirmed that the rest is
no quorum, but needs at most twelve, and at most half of the public nodes.

Six simulated runs of 13 epochs, with tasks of 2 to 60 s and 16 nodes, a quarter of them four times slower:

| Rule | Pairs of node and base whose evidence outlived the third later epoch |
|---|---|
| Before | 20 |
| Early declarations | 2 |
| Also the bound before the first | 0 |

Each run merged all 26 updates, and its duration changed by at most 2%.

**Cost.** More polls at a first start of over 18 founders. A hostile first declaration can keep nodes from training for two epochs.

**Open.** Where the peers that a node can ask are fewer than a third of the registry, they can all be late or hostile.

**Tests.** `tests/sync/test_pace.py`, `tests/sync/test_first_start.py`.
