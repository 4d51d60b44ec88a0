# A second copy of the vote log

SQLite treats a damaged frame of its write-ahead log as the end of the log. One flipped bit after a crash thus removed a
leader's proposal from its vote log; it signed another block and was banned.

| Option | Judgment |
|---|---|
| Rollback journal | No silent rollback, but more syncs per commit, and a reader such as `loom verify` blocks votes |
| A commit counter in a second file | Detects the rollback, but the node then needs a block to vote again |
| The record itself in a second file (chosen) | The same one extra sync, and the node loses nothing |

The copy is overwritten in place before the commit ([why](bugs/vote-log-write-order.md)). If that write is torn, the database has the
previous value and the vote has not left.
The copy also survives when a corrupt database is moved aside.

A log that is truncated while the node runs gave I/O errors until a restart. Reopening only the connection would leave a core
that signs for data which the disk has lost, so the process rebuilds the core from the disk.
