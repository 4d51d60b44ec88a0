# Every wait of consensus ends

**S**: simulated. **R**: real processes.

## Problem

Independent testers halted small meshes that had a connected quorum: with [a one-way outage](bugs/replies-backed-off-by-count.md), [a restart during a pause](bugs/acknowledgement-outlived-restart.md) and
[a full disk](bugs/full-public-node.md). Each time, state that a fault had built up outlived that fault. The simulator's campaigns had missed all three.

## The waits

An epoch is the node's estimate of a usual one. Unless a row says otherwise, the next block resets everything. **Bold** entries are new.

| Wait | Where | Ceiling | Reset |
|---|---|---|---|
| The next copy of a reply | `ReplyLimiter` | **Four epochs.** It was a count that doubled | **A refusal.** Not a restart, since a handshake costs less than the replies that it would buy |
| The next status | `ConsensusService._schedule_status` | Two epochs | Any certificate. A status also leaves when an unreachable aggregator answers |
| The same while rounds are retried | `_send_status` | **Every fourth attempt.** The gaps doubled | The round becomes overdue |
| A view | `Pacemaker` | **Four times its first length,** or more while a phase and the spread are under 10 s together. It was 130 times | **A timeout certificate that comes later than even that factor explains,** so the end of an outage |
| The longer views after default blocks | `AggregatorChoice.failed_round_count` | The same factor, and **16 blocks** | Each timely block cancels one; a restart |
| A late lock, a split view, a late merge, a partial timeout | `Consensus` | One timer each, of at most one grown epoch | |
| The vote for the default block after a failed write | `Consensus._cast_votes` | **One epoch.** It was the next round | |
| A proposal ahead of its lock or round | `Consensus._early_proposals` | One per view, up to the next round | **That certificate.** It was dropped |
| The retry of a vote or report | `Aggregation._iterate_retry_delays` | One epoch; for a report, half a period of the cap | An answer of an unreachable aggregator |
| An acknowledgement | `ContributionSender` | 32 retries | **The aggregator's restart** |
| A silent aggregator | `RouteSelector.silent_nodes` | It still gets copies, or every fourth retry if it is also a suspect | Any message from it. **A refused retry does not count** |
| A suspect | `RouteSelector._signers` | The same | Its signature in one of four certificates; after a failed round, in the latest |
| Standbys after a late commit or a miss | `RouteSelector` | 8 and 32 blocks. They only add copies | |
| The next report | `VoteReportSchedule` | Three overdue times and the spread | A milestone |
| Verifications and signature reports per peer | `Aggregation`, `ConsensusService` | One epoch | A timer |
| An announcer that was asked | `Broadcast._missing` | The next status | **Its next announcement; a refusal** |
| Six open announcements per peer | `Broadcast._missing` | | **A later step of consensus.** Failed views used them up |
| A delivery that blocks requests | `Broadcast._deliveries` | The next status | **An offer in reply to it** |
| A child that was sent its copy | `Broadcast._messages` | The next status | **An offer; a refusal** |
| A source that has forgotten a subscription | `Broadcast.renew_subscription` | One source per status | **Its restart** |
| Requests for a body | `BodyTransfer` | Four, at most two epochs apart. The view then fails, and a certified body is downloaded | **A refusal uses up none** |
| A holder that has failed | `BodyTransfer._failed_holders` | It is only asked later | Its next answer |
| Substitutes for the public nodes | `SubstituteRelays` | Five stalls; in a vote tree, the pause | A public node's message **about the open epoch** |
| A lagging voter's download | `sync/catch_up/server.py` | **[The second overdue window](bugs/lagging-voter-not-served.md).** It was the first renewal | |
| A sender of an invalid signature | `MessageRouter.ignored_keys` | None, since no honest node sends one | A restart |

## The ceiling on timeouts

Unbounded growth tolerates any delay, and a bounded recovery tolerates only bounded ones. No schedule gives both. A round at the ceiling lasts at least 35 s (calculated), which must cover the delays of two vote phases.
With longer delays a round can still succeed, since a node may finish any view after its timeout and the commit votes for a lock continue, but nothing guarantees it.

| Rejected without a measurement | Why |
|---|---|
| A reset at each peer's restart | Only some nodes see it, and unequal timers fail the views with leaders |
| A reset whenever a timeout certificate is overdue | With long delays it always is, so the timeouts would never grow |
| No timeouts from a node whose disk is full | Blocks can fail to fit while the vote log does, and missing data spins the rounds too |

## The campaign

`python -m loom_mesh.testbed.simulator.campaign bare_quorum` stops all spare nodes of 4 to 16, or all but one. It then draws up to three overlapping faults of up to 300 epochs: one-way outages, partitions,
delayed datagrams and full disks, with restarts and departures during them. Each of the next four blocks must take under 40 usual epochs. That bound was set before the first run.

| Build (S) | Seeds | Failed | First block after the last fault: median, worst |
|---|---|---|---|
| Release 0.4.0 | 0 to 59 | 7, and the three below. Five of them never resumed within 1,500 s | 9.4 s; over 1,500 s |
| With these changes and the fix of [the leaver's timeout](bugs/leaver-timeout-halts-run.md) | 1000 to 1199 | 0 | 4.5 s; 80 s |
| Also with the later changes of the exchange and of failed rounds | 2000 to 2119 | 0 | About 4 s; 68 s |

On real processes, the next block followed the one-way outage after 3 s and the restart after three usual epochs, and the full disk no longer halted the mesh (R, two runs each).

The first runs also failed whenever a node left a registry of four while another was down. Such a registry cannot shrink, and releases its leavers, so no quorum runs. The campaign now starts the absent nodes in that case.

## A bare quorum

With 16 nodes, exactly a quorum and one honest public node, the slowest of three epochs exceeded a minute on 2 of 16 seeds of release 0.4.0, with up to 188 s. It now does on 1 of 40, with 72 s (S).
The longest was [a lagging voter](bugs/lagging-voter-not-served.md). In the remaining one, the honest public node has a third of the planned uplink and is 15 s behind the others, so every certificate waits for its timers.

A mesh of 32 with a crash in every epoch had once halted without a known cause. Such a mesh halted again on all of four seeds, and had lost its quorum: 4 to 13 of its 32 or 34 registered nodes were running (S).
An eviction takes 18 blocks, so that churn removes more than a third of the registry first.

A late lock still costs a view. In one traced epoch of 51 s, the lock of view 0 and the proposal of view 1 crossed, and the third leader was down. No remedy within the voting rules was found.
The cause below it is that each node derives its timers from its own samples: among ten equal nodes, view 0 lasted from 6 to 13 s (S). A node that lacks a body now at least [waits for the next leader](bugs/second-leader-overtaken.md).
