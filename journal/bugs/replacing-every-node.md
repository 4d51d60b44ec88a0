# Replacing every node, and a newcomer that could not find its only live peer

Real processes with default custody settings and a tiny model, on a machine with a load of 200 to 290 on 32 cores. Each round
restored one old and one empty disk, killed `f` nodes (8 of 25 in the large mesh), and sent SIGTERM to the others.

| Nodes | Replacements | Epochs | Epochs with two hashes | Fewest holders of an entry with its delta | Departures took |
|---|---|---|---|---|---|
| 5 | 3 | 3,161 | 0 | 3 | 280, 440 and 567 s |
| 12 | 3 | 2,934 | 0 | 7 | 475, 549 and 536 s |
| 100 | 1, in four steps | 521 | 0 | 61 | 52 to 89 s |

With 5 nodes, `loom verify URL` exceeded the script's limit of 900 s, and then passed on the same node's directory. With 12 it
was stopped unfinished, and with 100 it was not run. On another mesh of 100 nodes, a second adoption by `--url` activated after pruning,
and so did a first one.

Later runs, with the same script and faults:

| Nodes | Commit | Outcome |
|---|---|---|
| 12 | 51e24c8 | Three replacements in 2,809 epochs. No epoch had two hashes, the running nodes served every entry, and `loom verify URL` passed in 11 minutes |
| 5 | 51e24c8 | Stopped near epoch 2,200, when `loom invite` exceeded the script's limit of 240 s |
| 100 | dd63720 | One replacement, and no second hash in 408 epochs. Stopped in the next, when other load had slowed epochs to a minute and 14 newcomers missed the script's limit of 600 s. Not verified |

**Found by** the first run of 100, in its fifth step: 22 of 25 newcomers stayed at epoch 0 for over 140 epochs. It was stopped there.

**Cause.** All founders had left, and the invitation named one live node and seven departed ones. Downloads query their sources in
turn, so each query to the live node followed 95 to the genesis registry. Polls reached it about once in 20.

**Fix.** While at most two peers have answered a node with an old, large registry, it downloads only from those, and includes one in
every round of polls. With the first change alone, 14 of the 22 joined within about three minutes. The second was not measured on
real processes.

**Test.** `test_newcomer_with_one_live_peer_queries_no_departed_founder` in `tests/sync/test_long_chain.py`.
