# Long tasks closed the paths that each epoch needs

**Found by** a developer, in `home_long_tasks` seed 200002 (simulated).

**Cause.** With epochs over 80 s, nodes let the paths to their parents close, since opening one is cheaper for them. But each opening
between two NATs costs a public node a lookup, its reply and a forwarded request, and public nodes have the fullest windows.

**Fix.** Where most nodes are behind NAT, they keep the paths to their parents behind NAT open. Those messages fell from 6.0 to 2.7 kB per
public node and epoch.

**Cost.** About 110 bytes per path and 22 s, sent plus received by its two ends together, none of them at a public node.

**Test.** `test_neighbors_behind_nat_keep_their_path_open_during_a_task` in `tests/node/test_long_tasks.py`.
