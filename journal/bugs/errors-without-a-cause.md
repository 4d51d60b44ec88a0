# Two errors that did not name their cause

**Found by** independent testers of the operator's tools and of the clients' record.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node on a failing disk exited with only "[Errno 5] Input/output error" | `os.fsync` knows no path | The error names the file or directory | `test_failed_sync_names_its_file_or_directory` in `tests/storage/test_files.py` |
| A repeated `steer submit` said only "out of sequence" | The state records how many changes it accepted, but not which | The error says that this file may be the accepted one, and how to check | The last in `tests/cli/test_banned_keys.py` |
