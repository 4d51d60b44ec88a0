# Design journal

Each entry gives a problem, the options that were measured, and the choice. Entries marked † were started for release
0.1. Their mechanisms may have been replaced since; commit `ed5b38b` holds the code, scripts and pages that they name.

## Results and checks

- [The speed-up of real meshes](real-speedup.md)
- [Alternating runs against release 0.3.0, none of them valid](against-0.3.0.md)
- [Where the time goes](where-the-time-goes.md)
- [Task sizes that follow the epoch](task-sizes.md)
- [A lease for P4, not merged](pace-lease.md)
- [A benchmark in which an exchange can help](node-speed-benchmark.md)
- [Fault scenarios and campaigns before release 0.4.0](release-scenarios.md)
- [Adversarial review](adversarial-review.md)
- [The independent promise check](promise-check.md) †
- [Independent checks of versions 0.4.0 and 0.2.0](independent-checks.md)
- [The soak, and a mesh that its own nodes could not rejoin](soak.md)
- [Results of the first design](first-results.md) †
- [Baselines](baselines.md) †
- [The baseline commit](baseline.md) †
- [Independent checks of the fixes for protocol 4](checks-of-protocol-4.md)
- [Tasks for short epochs, and the settings of the benchmarks](short-epoch-tasks.md)
- [Alternating runs against release 0.4.0](against-0.4.0.md)
- [Faults among 4,000 nodes](faults-among-4000.md)
- [The same-direction attack on real processes](same-direction-attack.md)

## Learning

- [One learner for every task size](learner-tuning.md)
- [Eigenbases without covariances or QR](learner-bases.md)
- [An entropy-coded trellis](learner-quantizer.md)
- [A stateless robust average](learner-robust-averaging.md)
- [Keeping a group's private state through churn](private-state.md)
- [What an era's reset costs](era-resets.md)
- [Starting from a published Llama model](model-import.md)
- [Training data](training-data.md) †
- [What the learner takes from earlier compressors](learning-prior-work.md) †
- [Choosing the compressor](learning-compressor.md) †
- [Tuning the learner](learning-tuning.md) †
- [A learner for direct exchange](learning-direct-exchange.md) †
- [Two faster schedules: alternating groups, and one group](learning-one-group.md) †
- [Transform coding of large-rank changes](transform-coding.md) †

## Arithmetic

- [Exact arithmetic](exact-arithmetic.md) †
- [One result for every input](defined-results.md)
- [CPU kernels](cpu-kernels.md) †
- [Exact training on a GPU](gpu-kernels.md) †
- [The 1.3B model on a home machine](gpu-memory.md)
- [An epoch at 1.3B](gpu-epoch.md) †
- [The model-size series](gpu-series.md) †

## Chain and consensus

- [One live protocol](one-live-protocol.md)
- [One table of open credit](open-credit-table.md)
- [Audits of merges](merge-audits.md)
- [One receipt for the members that train behind](late-receipts.md)
- [The end of a run waits for an audit](end-of-run.md)
- [The voter and the pacemaker](voter-and-pacemaker.md)
- [Stored runs behind one reader](stored-runs.md)
- [Draws that a leader cannot steer](frozen-draws.md)
- [Scheduled draws](scheduled-draws.md)
- [What a newcomer downloads](newcomer-bytes.md)
- [Departures, expiry and steering](long-run-membership.md)
- [Timer-driven views and block templates](views-and-templates.md)
- [One long-lived vote tree](vote-tree.md)
- [The way up: milestones](vote-latency.md)
- [Views that honest nodes fail](failed-views.md)
- [A default block bounds failed views](default-block.md)
- [Evidence for a task's base](base-evidence.md)
- [A second copy of the vote log](vote-log-durability.md)
- [Credit that a copier cannot earn](credit-receipts.md) †
- [Forgers that were never banned](late-forgers.md) †
- [When a node without a vote log may sign](lost-vote-log.md) †
- [A first start against a lost disk](first-start.md) †
- [Consensus among 4,000 nodes on 15 kbit/s](consensus-at-scale.md) †
- [Membership when epochs take minutes](long-epoch-membership.md) †
- [Recovery after outages, and traffic during them](recovery-after-outages.md) †
- [What an audit alarm means](audit-alarms.md)
- [Every wait of consensus ends](bounded-waits.md)
- [Shorter joins, receipts and proofs](operation-bytes.md)
- [A silent or equivocating first leader](overdue-templates.md)
- [What each hop of a vote waits for](vote-hops.md)

## Exchange and traffic

- [An overlay that keeps the cap by construction](lean-overlay.md)
- [Operations on the broadcast tree](one-broadcast.md)
- [Two broadcast trees](broadcast-trees.md)
- [The size of a body, and bursts of presences](body-size.md)
- [The time to an eviction](eviction-time.md)
- [Revocable credit on one counter](revocable-credit.md)
- [Why full windows still exceeded the cap](cap-margins.md)
- [The cap in long epochs, and the collapse after a partition](long-epochs-and-the-cap.md)
- [One traffic budget](traffic-budget.md)
- [Gossip rounds among many groups](exchange-rounds.md)
- [Deadlines that a whole group shares](exchange-deadlines.md)
- [Overlap, deadlines for sized tasks, and fixed edges](exchange-overlap.md)
- [The exchange of 4,000 nodes](exchange-at-scale.md)
- [Why voters waited for the delta](merge-latency.md)
- [The payload that the byte table leaves](exchange-planning.md)
- [The task and the payload for the least time to a loss](time-to-loss.md)
- [Aggregation and broadcast on home links](home-link-overlay.md)
- [Direct exchange, and training during the votes](direct-exchange.md) †
- [The default group count](default-group-count.md) †
- [One group as the fastest setting of the stand-in](one-group.md) †
- [The operator guide's mesh](small-meshes.md) †
- [Transfers by offer and request](offer-driven-transfers.md) †
- [Transfers when tasks are long](gpu-long-tasks.md) †
- [Bounding what others send to one node](bounded-inbound-traffic.md) †
- [The traffic cap in slow epochs](traffic-cap-in-slow-epochs.md) †
- [One copy of each certificate, with half the bitmap](push-tree-and-dense-ranges.md) †
- [Recovery from empty blocks and slow epochs](recovery-from-empty-blocks.md)
- [Fewer retries, and offers instead of copies](sending-within-the-cap.md)
- [Operations behind the parts: built and reverted](deferred-operations.md)
- [The last step of the delta](delta-latency.md)
- [Late groups, and the tails of the merges](late-groups.md)
- [Slots in the tree of the certificates](relay-slots.md)
- [Sketches leave before the lock](sketch-release.md)
- [Each node reserves its own way to the default block](view-reserve.md)

## Transport

- [Addresses below the protocol, and hole punching through a directory](addresses-and-hole-punching.md)
- [A Noise handshake on the opening of a path](key-exchange.md)
- [What a path costs to open and to keep](path-costs.md)
- [Congestion control: yield by delay, down to a measured share](congestion-control.md)
- [Nonces, key rotation and introductions without a handshake](datagram-nonces.md)
- [UDP datagrams with static keys instead of Noise over TCP](datagrams-instead-of-connections.md) †
- [Loss repair and replay protection without a handshake](loss-repair-and-replays.md) †
- [Fragments that are delayed, not lost](delayed-fragments.md) †
- [Fewer control bytes in a healthy epoch](short-datagram-tags.md) †
- [Every wait of the transport and the catch-up](transport-waits.md)
- [The transport's own bytes](transport-bytes.md)
- [What a vote waits for on its uplink](uplink-waits.md)

## Storage and catch-up

- [Replicas of retired runs](retired-run-replicas.md)
- [A successor for thousands of volunteers](successor-for-volunteers.md)
- [Upgrades that the nodes perform](automatic-upgrades.md)
- [Joining without the old ledger](light-client.md)
- [Old epochs on few nodes](history-replicas.md)
- [Catching up inside the traffic cap](catch-up.md) †
- [The steady state of churn at 4,000 nodes](steady-churn.md)
- [Downloads in an old mesh of 4,000 nodes](download-supply.md)
- [Opening and continuing runs of genesis version 2](released-data.md)
- [Verifying a chain on many cores](chain-verification.md) †

## Runtime and tools

- [The node core as wiring](node-core.md)
- [An observer, and a mirror of the weights](observer.md)
- [Evaluating a checkpoint](evaluation.md)
- [Sign-up and credit by person](sign-up.md)
- [Showing whether the model learns](monitoring.md)
- [The HTTP API and the commands](http-api.md) †
- [Keeping a node process light and responsive](node-runtime.md) †
- [The CPU time of a node at a registry of 4,000](node-cpu.md)
- [The test bed at 4,000 nodes](testbed-at-scale.md)
- [Seeded tests with small margins](seeded-test-margins.md)
- [The verdict of a long run](final-checks.md)
- [One scenario format, home routers and a progress verdict](one-scenario-format.md)
- [The test bed's network and checker](testbed.md) †
- [A simulator that reaches 10,000 nodes and can fail](simulator-design.md) †
- [An observer judges its sources by what they deliver](observer-sources.md)

## Bugs

- [Open bugs](open-bugs.md)
- [All bugs, by mechanism](bugs/README.md)
- [One version for all changed rules](protocol-2.md)
