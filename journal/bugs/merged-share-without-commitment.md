# The status counted a merged update as omitted

**Found by** the developers, from the code.

**Symptom.** With gossip rounds, `merged_share` was too low, and six such blocks raised a false alarm that the model is not learning.

**Cause.** It counted commitments, and a block can [merge a group without its commitment](missing-commitments.md).

**Fix.** If a commitment is missing, the monitor counts the groups in the block's manifest.

**Cost.** One read of that entry.

**Test.** `test_update_without_its_commitment_counts_as_merged` in `tests/api/test_monitor.py`.
