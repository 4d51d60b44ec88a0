# Audits of merges

**Problem.** With gossip rounds, blocks store only the last averages. A captured group could forge a merge, or attest its true
commitment with another sketch, and [only the first epochs of an era were checked](bugs/audit-misses-forged-slice.md).

**Design.** Merges are stateless and their inputs are attested, so one merge can be checked alone. Its statement has the Merkle root
of its inputs' statements. The next beacon samples at most one merge per block, and its group serves the inputs. A valid verdict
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

The leader of the next block knows the sample first, and can withhold its block, whose successor draws again. A group that forges only before
hostile leaders is thus sampled with `p * p / m` (calculated). A fix needs a beacon that no single leader can withhold, such as a threshold signature.
