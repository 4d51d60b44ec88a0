# Outputs were not synced, and a killed command blocked its repetition

**Found by** an independent tester of the volunteer's tools, with `strace` and SIGKILL.

**Symptoms.** `data prepare`, `export` and `keygen` reported success before their files or directory entries were on disk. After a
kill, a hidden staging directory made the same command fail with "not an empty directory", or stayed for good.

**Cause.** `create_output_directory` renamed without syncing, and its staging directory had a random name and no owner.

**Fix.** It syncs the staged tree and every new entry. The staging directory has a fixed name and a lock, so the next
command removes a dead one's files and refuses to share a live one's. An existing directory is filled by several renames; a
journal of their inodes lets the next command undo an interrupted sequence.

**Cost.** The commands now wait for the disk.

**Test.** `tests/learning/data/test_output_directory.py`.
