# The store treated its whole directory as its own

**Found by** an independent tester of the volunteer's tools.

**Symptoms.** A node deleted the user's files in the `files/` directory of a linked `store/`. A missing or empty database made it
delete every snapshot and blob. With a damaged database on a mount point, it could never start.

**Cause.** The start removed every file that the database did not list, and recovery renamed the directory itself.

**Fix.** The store touches only names that it can have written. If such files exist without a database, it moves them aside.
Recovery moves the contents, into a subdirectory if they cannot leave the mount. The vote log's mirror stays in place, so a
crash during recovery no longer loses it.

**Tests.** In `tests/storage/test_stores.py`: `test_files_of_the_user_stay_in_a_linked_store`,
`test_files_of_a_missing_database_are_moved_aside` and `test_corrupt_database_on_a_mount_point_is_moved_into_a_subdirectory`.
