# A retired run with large parts was not copied

**Found by** the developer of [its custody](retired-run-custody.md). After a migration that lowered `mesh.traffic_fraction`, the old
nodes left at once, and the run left with them.

**Cause.** A part was one message, and had to fit the successor's window. The server also kept half of an *old* delta in reserve.

| Option | Outcome |
|---|---|
| Exceed the cap for such a part | The message limit, peer quotas, buffers and timeouts all follow from the cap |
| A tree of digests per part | The old chain does not commit to one, so it would verify nothing |
| **Pieces from one source** | Chosen. It covers entries and initial weights too |

**Fix.** Every chunk of a retired run is split at the successor's chunk size. A source of an invalid chunk is excluded. If one falls
silent, another continues, and a cancelled repair keeps its pieces. All limits of the repair are now the successor's.

**Cost.** A hostile source is noticed only at the end of a part. A restart loses the pieces of unfinished parts.

**Result.** Real processes, five founders, parts of 60 kB and a cap of 92 kB: the only holder left after 33 s. `loom verify` then
passed at another node's URL and in a third one's directory. Before the fix, both failed.

**Tests.** `test_retired_run_with_parts_above_a_quarter_of_the_cap_is_handed_over` and the next one in `tests/sync/test_retired_runs.py`.
