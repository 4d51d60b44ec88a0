# Forgers that withheld their inputs and left caused only a notice

**Found by** a review of [the rule for alarms](../audit-alarms.md). A strict expected failure showed it on the state transition.

**Cause.** Only the merging group stored a merge's inputs. Once most of it had left or reported a fault, a forged merge looked like an honest one whose inputs were lost.

**Fix (protocol 4).** Each member retains its group's attested sketch while a merge of that epoch can be audited. An auditor that has received nothing for eight blocks fetches the
contributors' sketches, and derives the inputs, through the first round if necessary.

| The derived inputs | Outcome |
|---|---|
| Give the merge's `input_root` | The usual verdict. An honest merge passes instead of ending in a notice, and forgers are banned |
| Give another root | The juror reports that. A jury's threshold of such reports raises the alarm at once, whoever has left |

The second case bans nobody, since a captured contributor could have attested two sketches. But some group has attested a false result, so the alarm is true.
Deriving a second round from the first round's outputs would take eight fetches instead of 64. But a forger would then name a set of contributors that no first-round merge has attested.

**Cost.** No byte in an epoch without such a case, and one more byte of state per pending case. Each member of a mesh with gossip rounds keeps up to about ten sketches in memory (calculated). An auditor fetches one slice per contributor,
eight at a time, from the account of catch-ups.

**What remains.** A merge stays undecided if it names a contributor whose attested sketch no running node holds, or if the next round's group withholds its statement. A forger can arrange the former with a group that failed in that epoch,
or with its own group if no honest member remains. An honest merge leaves the same record if that sketch reached only its mergers, who then left. Only a replay of that group's era would tell them apart.

**Tests.** `test_forgers_that_withhold_their_inputs_and_all_leave_raise_an_alarm` and `test_honest_merge_whose_inputs_are_lost_passes_by_the_sketches_of_its_contributors` in `tests/node/test_merge_audits.py`;
`test_contradicting_sketches_raise_an_alarm_although_the_whole_group_leaves` in `tests/chain/test_audit_alarms.py`. The expected failure there shows the remainder.
