# A piped config of a migration kept the old data

**Found by** reading, in a search for commands that read an input twice.

**Cause.** `loom migrate --config` parsed its file once for the settings and again for the names that it states. From a pipe, the second read was empty, so the data and the task size silently stayed.

**Fix.** It reads the file once.

**Test.** `test_config_from_a_pipe_replaces_the_data` in `tests/cli/test_migrate.py`.
