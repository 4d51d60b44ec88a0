# A successor ignored a linked store

**Found by** an independent tester.

**Cause.** With `store/` linked to a large disk, the successor's `store-ID/` was still created in the data directory, and filled that disk.

**Fix.** If the current store is a symbolic link, `loom migrate` and the first start of a new key create the new store beside its
target, and link it. If the target is a mount point or its parent is read-only, the new store is inside the target.

A later fix treats a `store/` that is itself a mount point alike. That link is relative, so it also holds in a container.

Another tester replaced the linked disk by an empty one, after which the successor's link dangled and the node never started. A start
now creates its target again if that of `store/` exists, and otherwise names the missing directory.

`cp -a` copies such a link, so a rehearsal shared the store of a running node. A linked store now has its own lock.

A tester of these fixes restored a backup, which has no links, beside a surviving disk: the node created a second store under another
random name. The name now follows from the key, so `node` and `migrate` link it again. A link into an unmounted `store/` is now an error.
The search covered only the disk of `store/`, and now that of every earlier store.

**Junctions.** Python does not report a Windows junction as a symbolic link, so a successor ignored such a `store/`. Its reparse tag now counts too, and
a user who may not create a symbolic link gets a junction. `test_successor_follows_a_store_that_is_a_junction` in `tests/cli/test_second_migration.py` stubs both
system calls; this was not run on Windows.

**Still open.** Existing stores are not moved.

**Test.** `test_successor_uses_the_disk_of_a_linked_store` and the tests with `disk` after it in `tests/cli/test_second_migration.py`.
