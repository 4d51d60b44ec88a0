# The end of a run waits for an audit

**R**: real processes. **S**: simulated. **C**: calculated.

## Problem

After their last task, two runs of 4,000 nodes finalized 70 and 71 blocks before they were stopped, and one of 512 needed 126 (R). Their ledgers were not kept, so smaller meshes with a larger `audit_fraction` stood in.

| Mesh | Tasks in the last era | Blocks until credit was settled | Until the audits ended |
|---|---|---|---|
| 30 nodes (R) | 45 | 5 | Stopped after 141. The fastest auditor took 44, and the slowest had a seventh of its speed |
| 130 nodes, seed 1 (S) | 30 | 6 | 60 |
| 130 nodes, seed 2 (S) | 30 | 6 | Stopped after 70. One auditor was replaced and another restarted, and each such replay begins again |

I had suspected the slow members' backlog. But periods end at most 16 blocks after the last task and expire 40 later, so credit cannot explain any of the three runs.

**The cause is the replay.** A group's run is sampled only once it has ended, and each task needs the residual of the one before. So an audit takes as long as the training did, on the slower of two random nodes.
With 64 groups, 47% of the eras have such a case. If an auditor is silent, the case waits for 256 blocks, and blocks without tasks count as little as a fifth.

## Options

| Option | Outcome |
|---|---|
| Finish at once, and exchange verdicts afterwards | No jury can follow, so any auditor could raise an alarm, and no forger is banned. It would undo [an earlier fix](bugs/last-audits-never-run.md) |
| Sample the last runs before they end | The other groups then know that they can forge |
| Draw auditors among those that declare high speeds | Attackers declare them, and form a pair up to four times as often |
| Two valid verdicts of three | Attackers approve 6% of the cases instead of 2.2% (C, 15% hostile) |
| Four of eight | 2.1%, but silence and churn often leave fewer than four |
| A jury with its usual threshold, 20 of 32 | Little margin for churn, and slower; see below |
| **Keep the pair** | Chosen. A run waits for the slower of two replays |
| A jury, of which 12 suffice unless one reports a mismatch | Built and removed; see below. Attackers reach 12 in 0.15% of the cases. A mismatch needs no new draw, only the usual threshold |

## The final jury, and why it was removed

Commits 0442d9b6 and 88a680ba hold its code and tests. It replaced the pair of every pending case of updates once training had ended, because the nodes are then idle.
It needed 32 outsiders, and 128 for each further case, so a small mesh kept its pairs.
My first rule asked for 32 per case. With three cases among 130 nodes, about half of the jurors then had several, and the same two seeds ended 81 and 75 blocks after their last task, which is no gain (S).

| Duration in replays of the median node (C, speeds with a sigma of 0.5) | Median | 90% | 99% |
|---|---|---|---|
| Pair | 1.32 | 2.26 | 3.6 |
| Pair, a tenth silent | 1.49 | Its deadline | Its deadline |
| 20 of 32, a tenth silent | 1.26 | 1.50 | 1.78 |
| 12 of 32, a tenth silent | 0.88 | 1.03 | 1.18 |

With one case of 24 tasks among 64 nodes of the benchmark, six seeds ended 18, 35, 41, 45, 59 and 62 blocks after their last task with a pair, and 26, 26, 26, 28, 29 and 38 with a jury (S).
In three of them a copier sat on the jury and reported a mismatch, so the usual threshold applied. At 4,000 nodes, that makes the third row common.

A pair that had begun lost its progress, and attackers got that further chance of 0.15% at such a case. The second table omits jurors that joined after a case's first base: they fetch no old bases, and give no verdict.

**One false mismatch could cause a false alarm.** At 10% hostile, 97% of the juries hold an attacker, against 19% of the pairs, and its mismatch raised the threshold to 20. Unlike a pair, a jury neither prefers the era's members
nor replaces a stopped juror. With 30% churn an hour and epochs of 18 s, it misses 20 valid verdicts in 48% of the cases of 128 tasks, and in 5% of those of 64 (C, binomial; a juror is honest, and ran during both
the tasks and the replay). The case then waits for its deadline, and three such juries raise the alarm of an undecided audit.

A false alarm is a wrong answer, and the gain was small, so the pair stays. Keeping the threshold at 12 after a mismatch would let a jury overrule an honest accuser with less evidence than elsewhere, and was not built.

## What remains

One replay of up to an era, in about half of the runs of 4,000 nodes, and a deadline if an auditor is silent. The weights and the credit are final meanwhile. A test-bed run with `ends_at_target_loss` therefore stops once only audits
are pending, and reports `pending_audit_count`. Its final checks replay the updates themselves.

**The removal makes the false alarm rarer, not impossible.** An attacker in a pair still obtains a jury by a false mismatch, at any time of a run, and churn affects that jury in the same way. So 19% of the last cases are exposed
instead of 97% (C). Jurors that fetch their bases would remove about half of the absences.

## Protocol 4

An undecided jury [no longer raises an alarm](audit-alarms.md), and a late auditor keeps its progress. The wait for one replay remains, and nothing further was built, for this reason:

- Each task needs the residual of the one before, so a replay of `L` tasks takes `L` task times on any number of auditors.
- A public sample cannot precede the sequence's last task, or the other groups know that they can forge. The replay therefore starts after it.
- A secret auditor could replay during the era, but its own tasks fill the epoch. At its low priority it gets 17% of a core (calculated from the scheduler's weights), so it would have to give up its training, which also reveals it.

So a run that ends sooner ends with that audit undecided. The option left is to exchange verdicts and juries after the last block, as late proofs of credit are; nodes would still have to stay for the replay.

Three more options were examined for release 0.5.0, by reasoning only:

| Option | Why not |
|---|---|
| Split a case among several pairs | A task's change depends on up to 64 earlier ones, and its sketch on up to 192. So the pair with the era's last sketch still replays the whole era |
| Let members vouch from the results that they hold | It needs no replay, but a captured group can get its honest members banned first, and then vouches for itself |
| A third auditor once training has ended | It ends most waits for a silent auditor, but not that for one replay, and attackers approve 6% instead of 2.2% (C) |

A newcomer among the auditors [no longer prolongs the wait](bugs/auditor-requests-bases-singly.md) by needless downloads.
