# A node without weights reported no stall

**Found by** following a lead of the recorded fault runs. In the simulator, a newcomer that got blocks but no weights had no stall reason
after 30 epochs.

**Cause.** Every new block counted as progress of a catch-up, also those of a mesh that merely moved on. The clock of that progress
started at the first status that saw the block.

**Fix.** Only weights, and blocks over five epochs behind the mesh, count, from their arrival.

**Test.** `test_node_that_follows_the_blocks_without_their_weights_is_stalled` in `tests/node/test_status_reporter.py`.
