# Audits of merges

**Problem.** With gossip rounds, blocks store only the last averages. A captured group could forge a merge, or attest its true
commitment with another sketch, and [only the first epochs of an era were checked](bugs/audit-misses-forged-slice.md).

**Design.** Merges are stateless and their inputs are attested, so one merge can be checked alone. Its statement has the Merkle root
of its inputs' statements. A later beacon samples at most one merge per block, and its group serves the inputs. A valid verdict
lists the sketches' hashes, which anyone can check against the manifest, and the audit of a group's run compares them with its replay.

## Options

Bytes are calculated, per delta.

| Question | Option | Outcome |
|---|---|---|
| Name the inputs? | No: recompute from any attested inputs | No bytes, but a captured input group attests two sketches, shows jurors the other one, and gets honest mergers or accusers banned |
| | A root of 8 bytes | Two forged sketches that collide cost 2^32 hashes, and do the same |
| | **A root of 16 bytes** | 18 bytes per merged part, 2 per sketch |
| Bind a sketch | By the commitment | Only 2 of its 8 bytes depend on the sketch, and only one of the group's mergers passes it on |
| | A hash per group in each delta | 512 bytes of a 3 kB payload at 64 groups. A captured merger omits one hash, and no slice can be checked |
| | A hash per group and slice | 144 bytes at 256 nodes, 1 kB at 4,000 |
| | Fetch all hashes when a run is sampled | A jury needs them hundreds of epochs later, when the mergers have left |
| | **In the verdicts on sampled merges** | No bytes in other epochs, but a single forged sketch needs two samples |
| No verdict | Jurors vote "unavailable" | A group that serves only some nodes gets the honest accusers banned |
| | Three pairs of auditors, as for runs | With 10% silent, 0.7% of honest merges are dropped: three false alarms in 50,000 epochs. Withheld inputs get three chances of a hostile pair |
| | **One pair, then three juries, then a dropped case** | An alarm without a ban. Only a hostile first pair, 1%, approves |
| Retention | In memory | A restart of all nodes loses the inputs of a sampled merge, which is a false alarm |
| | **On disk, in reused records** | One write of its inputs per merge and member |

A run's auditors are drawn only once the cases of its epochs' merges have ended. Otherwise jurors would read different verdicts.

## Traffic

Simulated, without faults: the mean bytes per node and epoch, by seed. The cap is 81 kB. The last column has another run id, and so other draws.

| Nodes | Exchange | Before | No merge sampled | Nearly every block sampled |
|---|---|---|---|---|
| 64 | Direct, the default | 20,467 | 20,436 | |
| 64 | One round | 20,830, 20,848, 20,866 | 20,922, 20,957, 20,948 | 21,771, 21,829, 21,625 |
| 256 | One round | 20,062, 20,131 | 20,066, 20,374 | 20,881 |

The worst window was 52.2 kB before, and 50.3 kB after. Adding the root to the planner's part size changed every plan with rounds, and took 3% of
the payload at 4,000 nodes. The planner keeps its 100 bytes per header, which a merged part can exceed by 8.

## Real processes

Ten nodes trained the 1M model in two groups with a threshold of two, and `audit_fraction = 1`. Two members of one group forged its merges, and a
third hostile node was a silent auditor. With two honest members of that group killed, the forged merges of epochs 7 and 10 were sampled. Both raised an
alarm, and block 18 banned exactly the two forgers.

In an earlier run without the kills, the honest members' merge was attested first until epoch 13, which was not sampled: three silent auditors
among ten nodes kept eight cases pending, [which then stopped the sampling](bugs/silent-auditors-stop-sampling.md). At the default fraction, 10% silent auditors keep 0.1 cases pending (calculated).

## Limits

With `audit_fraction = p` and `m` merges per block, one forged merge is sampled with probability `p / m`. A group that forges its merge for a whole era
is sampled with 57% at `p = 0.01` and three merges, and with 17% at the 14 merges of 4,000 nodes. One that forges every sketch under true commitments is
found with nearly `p` with one round, and a single such sketch with `p * p / m` (calculated). `loom verify` finds all of them.

## A leader that withholds the sampling block

A leader knows the sample first, and can withhold its block, whose successor draws again. The next block sampled, and its leader is known four
blocks ahead. So a group that forged only before hostile leaders was sampled with about `p * p / m`. The same held for the last epochs of a run.
I had concluded that only a threshold beacon helps. But the veto is worth little unless the forger knows beforehand that it has one.

| Option | Outcome |
|---|---|
| After a failed view, sample one merge for certain | `p / m / m`, and a tenth of all epochs fail a view anyway (calculated) |
| After a failed view, sample all merges | Restores `p / m`, with 1.4 cases per epoch at 4,000 nodes instead of 0.01 (calculated) |
| Add the skipped beacon values to the sample | Nobody knows a withheld value |
| Each node samples with its own signature, and reports a hit | One BLS signature per node and epoch, and a new operation. It only moves the veto; see below |
| **Sample seven blocks later** | No bytes. That leader follows from the beacon of three blocks after the merge |

On the real state transition, with 3 hostile nodes of 16, `p = 0.3` and 3,000 blocks, the group forged only when the next leader was hostile. Before, 17 of 214
forgeries were sampled (8%), and now 74 of 247 (30%). A coalition that leads a share `c` of the views still escapes that share of the samples. It knows the
sampling leader only if it leads three blocks in a row, and that leader is then its own in `c ** 4` of all epochs, one in 10,000 at a tenth (calculated).

Mergers keep the inputs of six more epochs. An upgrade leaves its last seven blocks unsampled, not one. The first version also ended every run three blocks later, which
the tests of the end caught. Now the fourth block without a task samples the rest, so a forger knows the sampling leader of the last task before an end or a pause.

### Sampling by each node's signature

I had listed this option as free of a veto, which was wrong. A hostile node reports no hit of its own, just as a hostile leader withholds its block. `experiments/private_audit_sampling.py` runs both rules
for 50,000 epochs of 20 nodes, with modelled signatures, a nominal rate of 0.1, and a coalition that suppresses all that it can (simulated; the standard error is 0.013):

| Hostile nodes | Share of the nominal rate: the leader's signature | Each node's signature |
|---|---|---|
| 0 | 1.02 | 1.01 |
| 15% | 0.88 | 0.87 |
| 30% | 0.73 | 0.72 |

It would pass the test of the redraw, and catch no more forgeries. It would close only the epochs in which a forger knows the sampling leader, and a lost report would lose its sample. So it was not built into the chain.

Whoever learns a sample from its own secret alone can suppress it. Only a value that the others can compute without it has no veto: a threshold signature, whose keys 4,000 nodes under churn would have to share anew in each era.
The rate [allows for the veto](../docs/chain.md#audits) instead, so a coalition within the bound is still sampled with `mesh.audit_fraction`.

## Mergers that have left

Protocol 4 [replaced this rule](audit-alarms.md).

A case without a verdict raised an alarm even if no holder of its inputs remained. That needs tiny groups: with one node each, 30% churn an hour and epochs
of 42 s, it is 5% of the sampled merges, and was 3% before the delay above (calculated, with a tenth of silent auditors).

| Option | Outcome |
|---|---|
| A leaver hands its inputs over, or waits for the case | Does nothing for a crash. It would send the inputs of seven merges, of which 0.5% get sampled |
| Fetch the inputs from the groups that produced them | Needs all of those groups, and as much storage again |
| No alarm if `threshold` members have left | A captured group's signers could leave, and end its alarm |
| No alarm if at most a third of the group remains when the case ends, 135 epochs after the merge | My first rule. In epochs of over 98 s, churn alone usually ended the alarm for withheld inputs |
| The same when the first jury's deadline expires, after 71 epochs | No false alarm from an undetected crash, but churn ends the alarm above 186 s |
| **The same when the first jury is drawn, after 39 epochs; the state lists the epoch** | The rest could all be hostile, or have missed the merge. Captors of a large group cannot make its honest members leave. The juries still try, and later departures are ignored |

Captors who are two thirds of their group can still leave. The status then names the epoch as unaudited, and they have lost their roles. Neither outcome bans anybody.

What remains (calculated, with 30% churn an hour): a third of a group is left after 3.7 hours, so churn usually ends the alarm in epochs of over 340 s, or of
over 160 s if 44% of the group are captors who leave. Small groups vary widely around these figures. A crashed node counts as running for 12 epochs, so a group
of one node gives a false alarm if it crashes in that time before the jury, and one of the first auditors was silent: 0.8% of its sampled merges in epochs of 42 s.
