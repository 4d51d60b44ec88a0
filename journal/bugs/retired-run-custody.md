# Churn lost the epochs of a retired run

**Found by** an independent tester of pruning; [recomputing them](retired-run-pruned-deltas.md) had fixed only the export.

**Cause.** Nodes served only their current run. The old one stayed in the directories of its own nodes, and left with them.

| Option | Outcome |
|---|---|
| The migration packs the run into one tree, like the initial weights | A late joiner lacks old entries, so it cannot compute the root. Successors of 0.2.0 have none |
| Follow parent hashes backwards | One round trip per epoch, and certificates are not linked |
| **A second instance of the repair and the handover** | Chosen |

**Fix.** The successor's genesis has the old run id and last hash. They verify a summary: the old genesis, last block and history
peaks. From there, the usual state machines run over the old epochs and the current registry. The summary names the next earlier
run. Old stores are only read, and downloads go to the current store. The API serves each run under `/runs/RUN_ID`.

Genesis version 2 has no proofs of single epochs, so its summary is its whole ledger.

The first version would have stopped a node whose old run had larger parts than its transport accepts. A successor now accepts a
quarter of its cap.

An independent tester then found three gaps. A second migration hid what a node had downloaded, so every earlier store is now read.
Old weights needed the old location of unchanged data. Silent nodes of 0.2.0 counted as holders; a leaver now waits for an updated one,
unless the chain stalls. The test for that showed that one timeout excluded the only holder of a summary for good.

**Cost.** Newcomers fetch and keep their share of every earlier run, and leavers wait for that.

**Still open.** [Large parts](retired-run-large-parts.md) and [long ledgers](retired-run-long-ledger.md) were fixed later. Epochs after the continued
one are not copied.

**Result.** Real processes: a run of 0.2.0, two migrations, then all four nodes replaced. The departures took 15 s. At the newcomers'
URLs, `verify`, `export` and `credits` succeeded for both retired runs, with the same weights.

**Tests.** `tests/sync/test_retired_runs.py`, `test_successor_node_serves_the_retired_run` in `tests/cli/test_migrate.py`.
