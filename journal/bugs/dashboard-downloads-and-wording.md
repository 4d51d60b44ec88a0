# The dashboard cancelled downloads and showed outdated or unclear text

**Found by** an independent tester in a browser.

| Symptom | Fix |
|---|---|
| A second click on "weights" cancelled the first download, since the page kept only the latest | Each download has its own loop and note |
| A banned node showed its last totals as current | The page says that it is outdated, and since which epoch |
| At 320 px, numbers broke in the middle | Only names and hashes may break anywhere |
| "Failed to fetch", "unknown / 4" votes, and three possible causes of a pause | Each names what the node knows |
| `loom steer show` printed `row_offsets=UNSET` | Unset fields are omitted |

**Cost.** None. A restart still discards the reasons for earlier epochs without credit, and the page says so.

**Tests.** `tests/api/test_dashboard.py`, `tests/node/test_status_reporter.py` and `tests/cli/test_doctor.py`.
