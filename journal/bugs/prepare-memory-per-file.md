# `loom data prepare` needed 1 kB for each source file

**Found by** an independent tester: 1.45 GB for 1.4 million files, against a documented bound of 1.21 GB (real).

**Cause.** Three dictionaries and a counter held `Path` objects for every file.

**Fix.** The list of files is a temporary SQLite database, which also sorts it. The search for splits streams over it, and the summary keeps only the held-out files.
Strings in memory were rejected: a path alone exceeds the bound of 100 bytes.

The same 1.4 million files now need 0.30 GB (real).

**Cost.** The list needs space in the temporary directory. The shards are unchanged.

**Tests.** `test_prepare_keeps_no_object_for_each_file` in `tests/cli/test_data_inputs.py`.
