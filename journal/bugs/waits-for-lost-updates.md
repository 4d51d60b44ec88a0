# After a restart of all nodes, the mesh waited for updates that nobody had

**Found by** the simulator.

**Symptom.** Ten nodes needed 14 to 39 usual epochs to merge again (nine seeds).

**Cause.** A restart loses the residuals, so the first empty block resets them, `pipeline_depth` epochs ahead. Members skip the tasks
in between, but every node waited the longest task deadline for each. A node that was one block behind at the restart also waited
for the first epoch, because peers had confirmed the pause for its parent.

**Fix.** A node that neither trains an epoch nor knows of a result waits only as long as without a task, if all residuals are about to
be reset, or if it has seen no result since its peers confirmed a pause. The same seeds take 6 to 9 usual epochs.

**Cost.** If such a node leads while others still train, its empty block fails one view.

**Open.** Three epochs are out of reach. The epochs in the pipeline end without a delta at the chain's pace, which protects the bound
on a base's age, so the fourth block is the first that can merge. Storing the residuals would write two model-sized arrays per epoch.

**Test.** `test_merging_resumes_after_a_restart_of_all_nodes` in `tests/membership/test_open_halts.py`.
