# Leaders that withheld their blocks lowered the rate of audits

**Found by** a developer; it was a known issue of release 0.4.0.

**Cause.** A leader knows its sample first. A coalition with a share `c` of the views withheld every block that sampled it, so its rate was about `(1 - c) * audit_fraction`.

**Fix (protocol 4).** The chain samples with `audit_fraction / (1 - max_hostile_fraction)`, so the honest leaders alone reach the configured rate. The redraw itself remains.
[The option left to try](../merge-audits.md) was a sample from each node's own signature. It does not help: hostile nodes suppress their hits, which removes the same share `c`. Only a value that no minority can withhold, such as a threshold signature, prevents the redraw.

**Cost.** 18% more audits at the default hostile fraction. With 64 groups, 53% of the eras have a case instead of 47% (calculated).

**Test.** `test_leaders_that_withhold_every_sample_leave_the_configured_share` in `tests/chain/test_audit_cases.py`.
