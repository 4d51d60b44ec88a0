# `loom publish` deleted a directory that it had not created

**Found by** an independent tester. An export and notes in `epoch-4` of the output directory were gone after a failed publication of epoch 4, or two
publications after a successful one.

**Cause.** The command adopted an existing `epoch-N`, and later removed the whole tree. It also replaced a file `.download`, kept epochs in the order of
publication, so a lagging source evicted the newest, and never removed what a killed command had left.

**Fix.** It deletes only files with the mirror's names, in directories that the manifest or a journal names, and then removes the directory if that is empty. It
refuses another directory that has such a name. The journal is written first, so the next command finishes a killed one's cleanup. The highest other epoch
stays. The review of all other deletions by commands found one more fault: the lock of an output directory was deleted after its release, so two later commands
could both hold it.

**Cost.** One more small synced file per publication.

**Tests.** `test_publication_deletes_none_of_the_users_files`, `test_publication_removes_what_a_killed_one_has_left` and
`test_lagging_source_does_not_evict_the_latest_checkpoint` in `tests/cli/test_publish.py`. The race of the output directory's lock has no test of its own.
