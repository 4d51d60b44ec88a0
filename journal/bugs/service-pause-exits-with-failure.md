# A paused node looked absent and exited with 130

Found by an independent tester of the volunteers' tools. Outside `--hours`, a second node could take the directory.

**Cause.** The wait held no lock, published nothing and treated SIGTERM as an interruption.

**Fix.** It holds the lock and writes its reason to `runtime.json`. A signal during a pause or a start exits with 0.

**Test.** `test_paused_node_holds_its_directory_and_exits_with_zero` in `tests/cli/test_node_service.py`.
