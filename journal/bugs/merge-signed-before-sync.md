# A merger signed before its inputs were on disk

**Found by** an independent tester, on real processes.

**Symptom.** A merger with a full disk was restarted. It could not show the inputs of the merges that it had attested meanwhile, and about 140 epochs later all nodes logged a permanent audit alarm.

**Cause.** The write of a merge's inputs was only queued, and the vote did not wait for it. A crash with a slow disk had the same gap.

**Fix.** The vote for a merge leaves once all earlier writes are synced. A node with a full disk signs no merge, so its group's other members or another group take over.

**Cost.** A merge's vote waits for one sync, which runs while the merge is computed.

**Test.** `test_merger_signs_no_merge_until_its_inputs_are_synced` in `tests/exchange/test_merging.py`.
