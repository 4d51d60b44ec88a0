# A scheduled parent refused its child at the end of an era

**Found by** `test_leases_cover_every_scheduled_part_across_eras`, which failed under another run id, and on one of eight simulated seeds.

**Cause.** A parent accepts its scheduled children without a check of its spare bytes, but looked them up in the tree of its latest epoch. Once the next era was assigned, a child that returned to it
for one of the old era's last epochs was refused, and had to request each part.

**Fix.** The tree of the lease's own epoch counts too. **Cost:** none measured.

**Test.** `test_parent_without_spare_bytes_accepts_its_child_for_the_last_epoch_of_an_era` in `tests/exchange/test_merging.py`.
