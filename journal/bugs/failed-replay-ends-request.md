# Healthy nodes refused old parts

**Found by** an independent tester of pruning.

**Symptom.** Volunteers of a successor run, and nodes that pruned between two requests, answered 503.

**Cause.** A replay runs beside the download. If it lacked the initial weights or an earlier delta, its error ended the request before a peer answered.

**Fix.** While peers may supply the delta, the request waits and the replay starts again. Missing initial weights are requested.

**Cost.** A delta that neither replays nor has a holder is reported later.

**Tests.** `test_peer_supplies_a_part_after_the_replay_has_failed` in `tests/api/test_old_epoch_requests.py`.
