# `loom cluster run` did not exit after SIGINT

**Found by** a developer: the launcher still ran four minutes after SIGINT to its process group.

**Cause.** The nodes have their own process groups, and start no departure. Two cases reproduce. During the final inspection, the
shutdown of the worker pool waits for every submitted call. And a launcher that inherits an ignored SIGINT, as a background job of a
shell script does, ignores it. Which case the first report was is unknown.

**Fix.** The workers ignore SIGINT, and an exception in the launcher kills them. An inherited disposition is still respected: use SIGTERM.

**Test.** `tests/testbed/test_fork_pool.py`.
