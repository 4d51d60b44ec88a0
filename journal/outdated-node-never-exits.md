# A node of 0.2.0 that catches up after the upgrade never exits (open)

**Found by** an independent tester of upgrades. A node of 0.2.0 that returns or joins after `loom steer upgrade 2 0.3.0` keeps
syncing, far above its traffic cap, and does not name the release. One that runs during the activation usually exits.

**Cause.** The activating block already yields a state of protocol 2, so 0.2.0 computes another root for it. A downloaded entry omits
that root. The next entry's certificate therefore seems invalid, and 0.2.0 fetches it again, before it checks the protocol version.

| Considered | Outcome |
|---|---|
| Report the activation epoch as the latest to such nodes | They would serve a stale `latest` |
| Apply the activating block wholly under protocol 1 | The fix, not yet built. `has_protocol_2` must then tell that state from the next |

The node stores nothing wrong, and rejoins once 0.3.0 is installed.

**Test.** `tests/cli/test_protocol_1_run.py::test_release_0_2_0_can_compute_the_state_that_activates_the_upgrade`, expected to fail.
