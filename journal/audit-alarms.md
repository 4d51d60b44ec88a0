# What an audit alarm means

**Problem.** Release 0.4.0 raised a permanent alarm for every case that ended without a verdict. Independent testers reached it on real processes with
[a slow auditor](bugs/slow-auditor-raises-alarm.md), and with [a departed, restored or full merger](bugs/honest-mergers-raise-alarm.md). The count never falls, so it hides a later true alarm.

**Rule.** An alarm needs signed evidence from a jury's threshold, which includes an honest node. Every other end of a case is a notice, and counts in `abandoned_count`.

## A late auditor

| Option | Outcome |
|---|---|
| A new pair, as in 0.4.0 | Discards a valid verdict, and can draw the late node again |
| A jury | 32 replays of an era for one slow node |
| Keep the verdict and replace the late node | Discards its replay, and its mismatch if the updates are forged |
| **Keep both, and add one auditor for each missing verdict** | No new state. Attackers get one more seat only if an honest node is late, as with a replacement |

## An undecided jury

The chance that a jury of 4,000 nodes misses its threshold (calculated, binomial):

| Seats | Threshold | 62% of the jurors answer | 50% answer |
|---|---|---|---|
| 32 | 20 | 45% | 89% |
| 64 | 31 | 1% | 35% |
| 96 | 39 | 0.0007% | 2.6% |

So the second and third jury have 64 and 96 seats. Replacing stopped jurors was rejected: each replacement is a further draw for the attackers, so the threshold would have to rise with it.
Keeping a jury's verdicts is unsound where the threshold is one above the hostile count, since hostile keys can vote, leave and be replaced. A redrawn juror repeats its verdict without a replay.

## Withheld inputs

A juror that has received nothing for eight blocks reports that, in the last twelve blocks of its deadline. [The first design](merge-audits.md) rejected such votes because they banned honest accusers; these reports ban nobody, and a later verdict overrules them.

| Question | Option | Outcome |
|---|---|---|
| When do departures count? | Until the first jury is drawn | Misses a crash in the twelve blocks before, and a departure just after |
| | **Until the deadline of the reporting jury** | The chain then shows both |
| How many absences excuse a group? | Two thirds | With a threshold of one, a single leaver can be the only signer |
| | One threshold | The captors leave, and end their alarm |
| | **So many that a random threshold lies among them with a probability above 0.001** | 53 of 64 with a threshold of 26, 21 of 28 with 15, and 3 of 6 with 3 (calculated) |
| The second round, which holds the statement of a first-round merge | Store its members in the case too | Built and removed. It took up to 373 bytes of state per case among 4,000 nodes (measured on the state transition) |
| | **A juror reports only once it has the statement** | No state. That group answers for its inputs when its own merge is sampled |
| A lost or damaged store | The merger reports that it lacks the inputs | The honest members of a captured group would all report that |
| | **It reports a fault if it has restarted since the merge** | Needs no record, so it covers a restored disk too |

**A wrong guess.** I had assumed that running mergers always serve. In the simulator, with 24 nodes, a sample in every block and deadlines of ten blocks, the juries exhausted the honest mergers' bandwidth, and their merges
collected the reports too. Now a merger also reports a fault if a threshold of jurors has asked for inputs that it holds. The honest members of a captured group do not hold inputs that the forgers withhold.
My first version also ended a juror's download with its report, and all cases shared one resolver, in which withheld inputs raised the backoff of the others.
Mending both did not end that congestion (29 verdicts in 30 blocks with a resolver per case, and 33 with a shared one; simulated, one seed, nothing withheld): with a sample in every block, a juror's spare bandwidth needs several blocks per case, so honest merges can still end with a notice.

**Cost.** One byte per verdict. A case whose inputs are missing adds at most a threshold of reports per jury, and then one per merger with a fault; each is a verdict of about 110 bytes. Other cases add none.

## What remains

Captors can report a fault falsely, or leave. That turns the alarm into a notice if they are a threshold of a small group, which honest faults could be too. In a group of 64, they need churn to remove most honest members within 71 epochs:
at 30% an hour, that takes epochs of about 200 s (calculated). [The sketches of the contributing groups](bugs/withheld-inputs-of-leavers.md) decide such a case, unless one of them is unavailable too.

An overloaded group still raises the alarm if it serves no threshold of jurors for 96 blocks, and over a sixth of its members did not merge those inputs.
