# A restored store could vote twice

**Found by** the developers, and listed as a limit. A rollback of the vote log showed only if a later certificate held the node's
signature. The only founder, restored from before the first join, was its own quorum and forked the run.

**Cause.** Nothing in a store's contents tells a backup from the original.

**Fix.** Each start and clean stop creates a marker file in the store, and records its time of birth (its inode outside Linux) with
the public key. A copy has another one. Its log is set aside, and the node registers with a nonce. A second marker is
in the data directory, so `store/` alone can move to another disk. `loom keygen --reuse-key --moved` accepts any other copy.
See also [restores in place](in-place-restore.md) and [stale markers](stale-store-marker.md).

| Tried or considered | Outcome |
|---|---|
| The `ctime` of the log | Built first. It refused a `store/` that was moved behind a link, and `chown` changes it |
| Inode numbers | Linux file systems reuse them after a deletion |
| The origin as a database record | A damaged write-ahead log would roll it back, and so discard an intact log |
| Trust a copy while the mesh is halted | A restored quorum of an old registry looks the same |

**Cost.** Moving over `f` whole directories at once, which is any node of a mesh of three, needs the command.

**Stores of 0.2.0** have no marker. Release 0.3.0 trusted their logs, so a restored quorum of them forked the run. File times could reveal
a copy, but not whether it was moved or restored. Such a log now counts as a copy. No node continues those runs in place any more, so
the only cost is one `--first-start` for each founder of their successor.

**Open.** A snapshot of a disk or virtual machine keeps the markers, so [each start asks peers](disk-snapshots.md).

**Test.** `tests/cli/test_restored_keys.py`.

Once a log without an origin counted as a copy, a tester found that a kill of `loom migrate` between the successor's log and its origin left a founder
without a log. The origin is now written first (`tests/node/test_vote_log_transfer.py`).
