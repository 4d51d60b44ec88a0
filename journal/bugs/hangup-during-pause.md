# A closed terminal killed a paused node

**Found by** an independent tester of clients: while `--hours` paused a node, SIGHUP ended it by signal instead of with status 0.

**Cause.** Only a running node handled SIGHUP.

**Fix.** `loom node` treats the first SIGHUP of a start or a pause like Ctrl-C, unless `nohup` ignores it. The tester's script passes.

**Test.** `test_paused_node_exits_with_zero_when_its_terminal_closes` in `tests/cli/test_node_service.py`.
