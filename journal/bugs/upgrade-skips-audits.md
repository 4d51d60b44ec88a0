# An upgrade skipped the audits of its last blocks

**Found by** a developer; it was a known issue of release 0.4.0.

**Cause.** The block that activated an upgrade ended the run at once. It dropped the pending audits, and never sampled the last seven blocks or any group's current sequence.

**Fix (protocol 4).** That block samples all remaining epochs. If any case is then pending, the upgrade stays scheduled and new epochs get no task, until a block finds none. Waiting without that pause could last forever, since each attempt samples the sequences again.

**Cost.** With 64 groups, over half of the upgrades wait for a replay of up to an era (calculated), or for its deadlines if auditors stall. Without a sample, the run ends in the same block as before.

**Limits.** The leader of that block can withhold it, as for any sample. A halted run finalizes no block, so it can draw no sample and record no verdict; `loom verify` checks it. An upgrade from 0.4.0 follows the old rule.

**Test.** `test_upgrade_waits_for_the_audits_of_all_merged_blocks` in `tests/chain/test_final_audits.py`.
