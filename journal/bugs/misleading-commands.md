# Seven leads that gave a wrong or misleading result

**Found by** testers and reviews. Each was reproduced by a test that failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A false `ID.start` cost a founder its vote in the successor | The old release cannot verify that record, and ended its download of the missed blocks. The new one only waited for a true record | The new release downloads the blocks too. The old one cannot check the record, since a later protocol may sign differently | `node/test_upgrade_watcher.py` |
| A removed key kept its open credit after a proved offence | The first ban was final | An offence replaces a removal, once | `chain/test_credit_and_bans.py` |
| `doctor` passed a node that was stopped before its ban | It asked peers only before the first start | It always asks | `cli/test_banned_keys.py` |
| A stopped directory answered as of its last epoch | Blocks carry no time | Every answer already named its epoch. A store that has not changed for 30 minutes now adds a warning. A copy with new modification times cannot be recognized | `cli/test_partial_answers.py` |
| `loom replay` refused an omitted update that earns credit | No block holds its commitment | It replays the next merged update of the same residual, which depends on it | `cli/test_partial_answers.py` |
| `--advertise` took the broadcast address | It had a weaker check than the one with which peers refuse an address | It uses theirs. The check of a genesis is unchanged, so that stored runs stay valid | `cli/test_setup_commands.py` |
| Exit status 1 after a signal during the start | `PyCapsule_Import` replaces a KeyboardInterrupt with an ImportError that has no context | The handler records the signal. The test injects that error; the one real occurrence left no traceback, so this cause is inferred | `cli/test_volunteer_machines.py` |

**No wrong status:** `test_download_of_blocks_is_no_stall` failed once. It needs weights to arrive at least every three epochs, 18.6 s. In seed 3, the last chunks of
the snapshot took 13 s while both sides had budget, probably until a request timed out. One more timeout would be a true stall. Its failure did not recur in 13 further seeds.
