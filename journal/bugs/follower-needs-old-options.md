# A volunteer's settings did not survive a migration or a pause

**Found by** independent testers of the operator's tools: the first on real processes, the others from the code.

| Symptom | Cause | Fix |
|---|---|---|
| `migrate --genesis` failed once the old run's mirror was shut down | Reading the old weights opens the old data | The node downloads the weights instead |
| `migrate` needed `--training-data` again | It ignored the stored value | It reads that |
| A container could not restart in a successor, and the error advised a new data directory | Its command names the retired run's invitation | Such an invitation is ignored |
| A service lacked `--training-data` after a first start outside `--hours` | Only a running node stored it | A paused node stores the first value |

A successor's store is still created beside a linked `store/`, and not on its disk. Inside it, deleting the old store would delete the new one.

**Tests.** `tests/cli/test_second_migration.py` and `tests/cli/test_node_service.py`.
