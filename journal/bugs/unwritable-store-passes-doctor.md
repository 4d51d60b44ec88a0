# `loom doctor` passed an unwritable store, and named a wrong protocol version

**Found by** a new user's trial of 0.3.0. Another account owned the store, as after `sudo`. The node stalled, and advised checking
free space. For one run, `loom doctor` said protocol version 4, and `loom steer show` 2.

**Cause.** SQLite opens a database that it may not write read-only, without an error. The doctor only read the store, and printed the genesis version.

**Fix.** `check_store_access` runs when a store is opened for writing, after a failure, and in the doctor. It names the path and
its owner, mode or read-only mount. It checks only the store's own files, since a mount point also holds `lost+found`. The doctor prints `PROTOCOL_VERSION`, as `loom steer show` does.

**Tests.** `tests/cli/test_file_permissions.py` and `test_version_check_names_the_protocol_version_of_the_chain`.
