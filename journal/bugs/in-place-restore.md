# A backup that was restored in place forked the run

**Found by** an independent tester of restores. A running founder was backed up and later killed. After `cp -a backup/. DIR`, it
used its old vote log and, as the only member of its old registry, finalized a second chain.

**Cause.** The [marker](copied-store.md) changed only at a start or a clean stop. A backup of a running node had the current one,
and `cp` overwrites an existing file, while `rsync` skips it. Both keep its time of birth.

**Fix.** The marker's name holds the log's version: its epoch and views. The node renames it after each write of the log, and syncs
the directory before the vote is sent. A restore either leaves that file, whose version is then ahead of the log, or deletes it, and
no copy has its identity. A crash can only leave the marker behind the log, which is accepted. On Linux file systems without a time
of birth, the identity is now the file handle, or else the inode, since a rename, `chown` or `chmod` changes the `ctime`.

| Rejected | Reason |
|---|---|
| The `ctime` of the marker or log | `chown -R` changes it, and `rsync` skips an unchanged marker |
| The `mtime`, or a counter inside a file | `cp -a` restores both |
| A digest of the log as the name | It has no order, so a crash before the rename would look like a restore |

**Cost.** One rename and one directory sync per write of the vote log. A backup of a running node may report a vanished
`.marker-*` file, which it does not need.

**Open.** A disk snapshot rolls the marker back too.

**Test.** `tests/cli/test_restored_keys.py::test_backup_of_a_running_node_restored_in_place_has_no_log`.
