# Departures from a trusted mesh started 16 eras in a row

**Found by** two independent testers on real processes. With `max_hostile_fraction = 0`, the departure of a fifth of the nodes started an era in each of the epochs 30 to 45. Each cleared all residuals, so error feedback was off.

**Cause.** With that setting, a draw omits the departed candidates. The check for an obsolete era compared its count with all candidates, which include them for 16 blocks.

**Fix (protocol 4).** Both use `_list_drawn_candidates`. It has no cost.

**Test.** `test_departures_from_a_trusted_mesh_start_one_era` in `tests/chain/test_eras.py`.
