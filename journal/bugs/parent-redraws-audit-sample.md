# Replacing a locked parent drew the audits' sample again

**Found by** a review of the rule that a beacon value stays secret until its parent is final. A template, and so the beacon signature, leaves [at the parent's lock](../frozen-draws.md#the-beacon-value-is-revealed-at-the-parents-lock).

**Cause.** The sample followed from the beacon value, which hashes the signature with the parent's value. A hostile leader that lets its lock form late sees the next leader's template, and so the next sample, while its own block can still be replaced.
That is a second veto, on a block with an honest leader. The rate allowed for one. If the replacement always succeeded, 15% of hostile leaders would lower the rate to about 0.85 of `mesh.audit_fraction` (calculated; the race was not run).

| Option | Outcome |
|---|---|
| Publish the template after the commit certificate | Puts its broadcast on the critical path of every epoch |
| Allow for two vetoes in the rate | 18% more audits, and more runs that wait for one at their end |
| Let every beacon value skip its parent's | Protects all draws, but a forger then knows the sampling leader if it leads two given blocks instead of three |
| **Sample from the signature and an earlier seed** | The next leader and its signature are the same after any parent, so the replacement changes nothing |

**Fix (protocol 4).** The last option. The seed is that of the parent's assignment, so a default block's sample is not known at the time of the work. The other draws keep the beacon value, whose bound allows for this look-ahead.

**Cost.** None.

**Test.** `test_sample_does_not_depend_on_the_view_of_the_parent` in `tests/chain/test_audit_cases.py`.
