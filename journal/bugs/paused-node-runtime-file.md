# A paused node published a `runtime.json` without addresses

**Found by** rerunning two scripts of an independent tester of volunteers' machines. They read the API's URL from that file, as the
documents of 0.2.0 allow, and failed on `null` when `--hours` or `--daily-traffic` had paused the node.

**Cause.** A regression: [an earlier fix](service-pause-exits-with-failure.md) stored the reason of a pause there for `loom status`.

**Fix.** The reason is in `pause-reason.txt`, and `runtime.json` again exists only for a node with sockets. A start deletes both if a
killed node has left them.

**Test.** `tests/cli/test_node_service.py::test_paused_node_holds_its_directory_and_exits_with_zero`.
