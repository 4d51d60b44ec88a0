# Joining without the old ledger

Verifying every entry made a join grow with the chain: 25 minutes or more at 1.3B after 30,000 epochs. A newcomer now skips to
a block that has a quorum of its own registry and signatures of over a third of a trusted one.

**That rule alone is unsound with aggregate signatures.** The target's registry is not verified yet, so a forger can list the
trusted keys beside one key of its own minus their sum. Its single signature then verifies as theirs. Accounts therefore keep
their proofs of possession, 48 bytes each, and the client checks that of each new signer. A test builds the forgery.

`benchmarks/long_ledger.py` measures one skip with real signatures, 4,000 nodes, 5,000 accounts and 20% new keys: 2.7 MB and
2.8 s of CPU time on a loaded machine, including the trusted state. No step reads anything whose size follows the chain's length, but for expired
accounts in the state. Without a recent trusted hash, a client needs one skip per turnover of the registry.

| Choice | Alternative | Reason |
|---|---|---|
| The state root is the root of a blob tree | One hash over pages | Each chunk verifies on arrival, from any peer |
| Inner nodes of the mountain range are blobs | A proof message | A node descends with the ordinary blob fetch |
| States are stored one epoch before snapshots | At the same epoch | The snapshot's entry needs its parent state; that cost 32 more blocks and entries |
| A skip discards the vote log | Keep it | The skipped certificates may show that the log is old |

A forged block is detected only after its state has arrived, so that state may be at most eight times the trusted one. Comparing
several peers for conflicting certificates is not built.

## Join time by chain length

Seconds after the start, from `benchmarks/simulated_join.py`, with one seed and a snapshot of 2.2 MB:

| Mesh | Chain length | Ledger | Snapshot | First vote | Download at the idle uplink rate |
|---|---|---|---|---|---|
| 31 equal nodes | 304 | 23 | 226 | 452 | 260 |
| 31 equal nodes | 30,000 | 22 | 232 | 566 | 235 |
| 48 on home links | 304 | 55 | 281 | 337 | 76 |
| 48 on home links | 30,000 | 55 | 253 | 381 | 79 |

After one hour of 30% churn, the two meshes on home links had 40 and 41 registered nodes, and 8 and 7 that were behind.

The runs with 31 equal nodes were repeated at `a5c7901`, simulated with three seeds and epochs of 10 s:

| Chain length | Snapshot | First vote | Download at the idle uplink rate | Download within the cap |
|---|---|---|---|---|
| 300 | 257, 234, 230 | 299, 297, 359 | 330, 345, 376 | 49 |
| 30,000 | 222, 229, 240 | 306, 305, 303 | 288, 281, 295 | 49 |

The medians differ by 2%. The last column assumes that servers lengthen the epochs to fill their caps, which they do not.
