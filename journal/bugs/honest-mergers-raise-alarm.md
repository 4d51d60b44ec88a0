# Honest mergers that could not serve their inputs raised an alarm

**Found by** independent testers on real processes: after the clean departure of a second-round merger, after a restart with a full disk, and after a lost database. One read that a damaged record hides all later ones.
A crash just before the jury was a known cause, and the simulator showed overloaded mergers as a further one.

**Cause.** The chain took three silent juries as proof of withholding, unless two thirds of the audited group had left before the first. It ignored the group that holds a first-round statement, and could not learn of a lost store.

**Fix (protocol 4).** [The alarm needs the jurors' reports](../audit-alarms.md#withheld-inputs), and mergers that were running and report no fault. The store reads past damaged records.

**Cost.** Captors of a small group can claim a fault, and then cause only a notice. Those of a group of 64 need 53 absent members instead of 43, but departures count for 71 epochs instead of 39.

**Tests.** `tests/chain/test_audit_alarms.py`; `test_honest_merger_whose_inputs_reach_no_juror_raises_no_alarm` and `test_damaged_record_hides_no_other_inputs` in `tests/node/test_merge_audits.py`.
The tests of forged merges, forged sketches and withheld inputs in that file show that those still raise the alarm.
