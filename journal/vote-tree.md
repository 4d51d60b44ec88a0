# One long-lived vote tree

**S**: simulated with `benchmarks/vote_latency.py` on `benchmark-512.toml`, one short run per figure. Other mechanisms changed meanwhile, so only figures
in one row or table compare. **U**: aggregation alone, on links with 0.2 to 0.4 s of delay. **C**: calculated. No figure is from real processes.

## Problem

Votes went to public nodes only, and heartbeats and later views drew new trees. At 4,000 nodes, an upper aggregator received up to 32 kB in a healthy
epoch, and [one failed view gave 236 overruns](lean-overlay.md), mostly of votes, retries and new paths at public nodes.

## Decision

`chain/vote_tree.py` cuts the node ids, [later their hashes](vote-latency.md#ranges-must-be-alike), into aligned blocks. Each block's own members aggregate it, one role each, by keys that change once in 256
epochs. `chain/vote_tree.py` and `overlay/contribution_sender.py` have the rules. With 256 nodes (S):

| | Busiest node's votes, kB: before, after | From the quorum's last vote to the certificate, prepare + commit, s |
|---|---|---|
| Healthy | 15.6, 9.3 | 1.2 + 1.0, 1.7 + 1.1 |
| Every leader equivocates | 41.2, 14.8 | 1.5 + 1.2, 1.5 + 0.9 |
| 20% stopped | 32.6, 17.5 | 2.0 + 1.7, 3.2 + 2.9 |
| 15% stopped, attackers hoard roles | 32.8, 16.5 | 3.6 + 2.1, 3.2 + 4.0 |
| 20% stopped, the same | 26.9, 18.3 | 2.5 + 1.8, 3.5 + 5.5 |

**The tree halves the worst load, but it was not faster** until [its reports changed](vote-latency.md). It has three levels here, where the old one had two, and the first epoch after a mass stop waits for the
failover. The mean node pays 0.4 kB more. Only the first two rows have a baseline from the same commit.

| Later runs (S) | Busiest node's votes | Prepare + commit, s | Worst window |
|---|---|---|---|
| 1,000 nodes, healthy, epochs 1 to 7 | 17.8 kB | 1.9 + 1.6 | 73 kB |
| 512 nodes, every leader equivocates | 23.9 kB | 1.8 + 1.6 | **91 kB**, nine overruns; the worst had 36 kB of parts |
| 256 nodes, the same | 22.8 kB | 1.1 + 1.2 | 80 kB |
| 256 nodes, 15% stopped | 16.7 kB | 2.5 + 2.2 | 70 kB |
| 20% stopped | 14.6 kB | 3.7 + 2.3 | 59 kB |
| 20% stopped, attackers hoard roles | 18.5 kB | 4.2 + 6.0 | 68 kB |

With hostile leaders, the busiest node was also a standby, and so served both sets.

## Each step

| Change | Result |
|---|---|
| One set of aggregators, cells of 24 | Busiest node 18 kB, at level 2 (S) |
| Cells of 36 | 16.7 kB, now at the cells. They acknowledged 78% of the prepare votes |
| Acknowledgements wait for half the spread | 14.4 kB, but 31 kB after hostile leaders, and a window of 101 kB |
| Two sets that alternate by topic, each the other's standby | 9.3 kB and 15 kB |
| Report at the share itself, not 45% of the rest later; no wait for the spread from 80% of it | Latency 2.6, 3.2 and 4.9 s fell to 1.6, 2.1 and 2.3 s with 10, 22 and 29% stopped, at equal bytes (U, 1,000 nodes) |
| A constant delay between reports | 0.1 to 0.3 s faster than a doubling one, for 45 to 90% more bytes (U). Rejected |
| A limit of four reports per range | No effect (U). Removed |
| Deadlines of heartbeats from the commit certificate; a root with under 93% waits once more | The first root had held only half of the heartbeats in about half of the epochs. Now in none of 15 (S) |

The model had gained 11 s from reporting at the share. The product already reported soon after it, so here that gained about 1 s per phase.

## What failed

- **Punchable aggregators in epochs of minutes.** Two seeds of `home_long_tasks` stalled for good: a stall closes the paths between NATs, and public nodes
  with full windows cannot reopen them. Only public nodes now aggregate at such a pace, and seed 101 fell from 362 to 73 kB (81 kB with the old tree).
- **The same aggregators in every round.** One received 74 kB in two failed rounds. From view 4 on, relays are drawn for each view.
- **Deferring the escalation of prepare votes and timeouts.** In a build whose uploads starved, the busiest of 512 nodes had 42 kB of votes with it and without (S). The bytes
  were improved reports of signatures that arrived late, up to 146 for heartbeats at one root. Those now back off too (8 to 4 per edge, U); that mesh was not run again.
- **The rollback check** gave up before the path to an aggregator behind NAT was open. It now waits three times as long for those.
- **Substitute relays** started after one stall, because no consensus message came from a public node. All nodes chose the same contact (86 kB).
  They now wait for a pause in which the transport hears no public node.
- **A bare quorum of 48 with one of ten public nodes** stalled with the old tree too (3 of 3 seeds). Routes now prefer the signers of the latest certificate, and
  later rounds return to the tree if only one relay signs. That shortened the slowest epoch of seeds 1 and 4 from over 1,400 s to 450 and 120 s.
  Certificates still reached the voters only as fast as the public node's window renewed, and 3 of 10 further seeds failed; [see the later changes](failed-views.md#a-bare-quorum).

## Not built

**A late commit vote as the heartbeat.** A node that cannot vote would sign a commit without an entry in its vote log. That is exactly what the rollback
check takes as proof of a restored disk, so a hostile root could make honest nodes discard their logs. Every commit certificate would also be an attendance that counts a
miss for a third of the registry. Heartbeats use the tree's edges with their own signature, which costs a voter 220 bytes and a cell's aggregator 3 kB in every second epoch (C).

**Progress reports.** The model gained nothing from them with 15% stopped. Acknowledgements find stopped aggregators, and certificates those that do not vote. An
aggregator that votes but drops others' votes is bypassed only by timer or after a miss; its own vote then widens the margin.

**Two leaders instead of three.** With all leaders hostile, the worst window fell from 76.5 to 74.7 kB at 256 nodes, and from 62 to 52 kB at 64 (S). But with an eighth of
the leaders hostile or stopped, 1.6% of the blocks would lose their delta instead of 0.2%, and attackers would get a second beacon value ten times as often (C).

**A token bucket for timeouts.** Timeouts of later rounds and all retries already need the credit of retries, and their timers repeat a refused one.

## Timeouts after failed epochs

A run of 512 real processes produced only default blocks after one failed round, and its epochs grew from 70 to 900 s. Those lengthened the usual epoch, and with it
the wait for the delta. An epoch with a failed view now counts as at most 1.2 usual ones. View timers still grow with failed rounds, since a slower network needs that.

## Evictions

Per node and epoch (C). A tenth of the leaders is hostile (`h`), and so are 13% of the punchable aggregators (`q`) and 36% of the public ones (`p`). The tree has four levels.
`c` is the probability that one set is hostile at some level, and `c'` that its first standby is too.

| Voter | `c` | Twelve misses | Four misses and the witnesses |
|---|---|---|---|
| Punchable | `q² + 3q³` = 0.024 | 7e-9 | 6e-8 |
| Behind a symmetric NAT | `p³ + 3q³` = 0.053 | 4e-8 | 1.4e-7 |
| Long epochs | `p³ + 3p⁴` = 0.097 | 1e-7 | 3e-7 |
| The old trees | | | 3e-7 |

- **Twelve misses:** `c' (h + (1 - h) p⁴)⁶`. A node sees a miss three epochs late. Each of the last six misses needs a hostile leader, or two hostile drawn relays for its
  heartbeat and two for its `Presence`.
- **Witnesses:** `(c + h²)(c + h) h w`. Three misses come from alternating sets, the last leader omits the `Presence`, and six of ten witnesses are hostile (`w` = 1.5e-4).

The [later choice of aggregators](vote-latency.md#who-aggregates) raises `q` to 24% if all attackers declare the preferred class, and then `p` is 0. The first row becomes 0.083, 2e-8 and 2.6e-7.

Where no witnesses report, a `Presence` now waits for a draw until the fifth miss if many nodes have as many misses, which attackers can arrange.
Two of the last six misses then need only `h + (1 - h) p²`. That multiplies the twelve misses of the first two rows by up to 3.5, to 1.4e-7 behind a symmetric NAT (C).

Both assume that honest aggregators run, and that the `Presence` reaches the honest witnesses. In 16 epochs with 256 nodes, no running honest node missed two attendances in a row (S).
