# Bugs by mechanism

A section is the checklist for a rewrite of its mechanism: each entry names a fault that must not return.
[Open bugs](../open-bugs.md) lists those without a fix.

## Voting, locks and views

- [Views that opened 20 s apart delayed a block by 45 s](skewed-views.md)
- [A late part of the delta split the votes, and one epoch took 83 s](split-first-view.md)
- [A backlog of operations failed every leader's view](unspread-backlog.md)
- [A refused block without a delta was finalized while the second leader was silent](tolerated-empty-block.md)
- [Double votes were never banned](double-votes.md)
- [Returning nodes repeated a round that the others had ended](late-view-timers.md)
- [A block omitted the only group while nodes joined](newcomers-miss-views.md)
- [Two pauses that no rule can remove safely](pauses-below-two-thirds.md)
- [A public founder without a vote log halted the first epoch](public-founder-without-log.md)
- [Frequent restarts kept a round from ending](restarts-reset-rounds.md)
- [A failed proposal could serve as a base](retained-proposed-tip.md)
- [A lock did not spread through substitute relays](substitutes-miss-locks.md)
- [An outline that repeated one id made voters encode a huge body](repeated-operation-id.md)
- [A block that nothing could decode](undecodable-block.md)
- [Views failed in epochs without a task](views-fail-without-tasks.md)
- [Withheld prepare certificates failed round after round](withheld-certificates.md)
- [A full disk on the only public node halted the mesh](full-public-node.md)
- [The third leader omitted a delta that nearly all nodes held](omitted-whole-delta.md)
- [After a one-way outage, a connected quorum stayed halted](replies-backed-off-by-count.md)
- [The third leader overtook the second when some nodes lacked a body](second-leader-overtaken.md)
- [An aggregator that withheld the lock got every status](acknowledging-withholder-got-every-status.md)

## Vote log and rollback

- [The status permitted a restore that halted the mesh](abstention-not-shown.md)
- [A restored store could vote twice](copied-store.md)
- [A quorum restored from disk snapshots forked the run](disk-snapshots.md)
- [The warning about a second process never ended](duplicate-key-warning.md)
- [A backup that was restored in place forked the run](in-place-restore.md)
- [A status called an intact vote log lost](intact-vote-log-reported-lost.md)
- [A node restored with its memory signed with a rolled-back vote log](memory-snapshots.md)
- [A moved store counted as a copy after an interrupted start](moved-store-after-crash.md)
- [A successor with new founders never finalized](new-founder-without-log.md)
- [A newcomer was told that it had lost its vote log](newcomer-told-of-lost-log.md)
- [A recovery test injected its second fault too early](recovery-test-precondition.md)
- [A command failed while its directory's node voted](renamed-marker-race.md)
- [A restored founder finalized a second chain](restored-founder-fork.md)
- [A skip discarded an intact vote log or nonce](skip-discards-vote-log.md)
- [A backup from before a migration forked the successor](stale-store-marker.md)
- [A crash could lose both the vote log and the nonce](vote-log-write-order.md)
- [A store that was renamed back counted as the original](renamed-store-counted-as-original.md)
- [A restored node signed twice, although running peers held its signatures](silent-aggregators-hide-rollback.md)

## Aggregation, broadcast and relays

- [A quorum did not vote without its public nodes](confirmation-without-relays.md)
- [A dead public node stopped the training of four nodes](dead-relay-blocks-training.md)
- [Votes that came early were repeated until the windows were full](early-votes.md)
- [The cost of invalid signatures is above its target](invalid-signature-cost.md)
- [A newcomer could not replace the last public node](newcomer-replaces-public-node.md)
- [Replacing the public node halted the run](public-node-replacement.md)
- [Members behind symmetric NATs voted rarely](rare-votes-behind-symmetric-nat.md)
- [Members behind symmetric NATs could not use a public newcomer](relayed-members.md)
- [Repeated votes filled the windows of failing epochs](repeated-votes.md)
- [A node that opened a port could not resume the run](substitute-relays.md)
- [A restart of the aggregator prolonged a pause](acknowledgement-outlived-restart.md)

## Traffic cap

- [Three rules sent many nodes to one peer](hot-spots.md)
- [What still exceeds the traffic cap](cap-campaign.md)
- [The serving quota was smaller than the chain's growth](dependent-peer-quota.md)
- [Dropped bytes closed a node's accounts](dropped-bytes-close-accounts.md)
- [Long tasks behind NAT stalled the mesh](long-task-stalls.md)
- [The default payload left public nodes no room behind NAT](payload-behind-nat.md)
- [Path requests, and the denial of service that remains](remaining-denial-of-service.md)
- [Polls filled the window after a pause](repeated-poll-rounds.md)
- [One requester drew the same slice without limit](repeated-slice-requests.md)
- [A later lease cancelled an earlier one](replaced-lease.md)
- [Full windows failed the views that would have ended them](room-for-repairs.md)
- [A serving limit starved a node with one server](sole-server-limit.md)
- [Failing views starved the download that would have ended them](votes-starve-download.md)
- [Polls for the tip's evidence grew with a pause](witness-polls.md)
- [New parents kept their credit in a full window](credit-of-new-parents.md)
- [Deregistered leavers flooded the public nodes with proofs](leavers-flood-public-nodes.md)
- [A message that the budget refused counted as sent](refused-send-counted-as-sent.md)
- [Early sketches took failed views over the cap](early-sketches-in-failed-views.md)
- [A full aggregator accepted all votes although others had room](full-aggregator-accepted-votes.md)
- [A restarted node aggregated the default block although others had room](restarted-aggregator-accepted-votes.md)
- [A nearly full voter refused the part that its vote needed](full-voter-refused-its-last-part.md)
- [Failed views took a large mesh far over the cap](failed-views-among-many-nodes.md)
- [Full holders served no part to the last voters of a bare quorum](full-holders-starved-a-bare-quorum.md)
- [Full relays refused a late delta](full-relays-refused-a-late-delta.md)
- [Newcomers' downloads exceeded `mesh.daily_traffic_bytes`](newcomers-exceed-daily-limit.md)
- [A full node renewed its window while others ended the rounds](renewal-while-others-ended-rounds.md)
- [The first window after a restart of all nodes exceeded the cap](window-after-a-restart.md)

## Transport, paths and addresses

- [A filtered node was declared public](address-dependent-filtering.md)
- [The only public founder could not hear its peers after losing its database](founder-without-peers.md)
- [One start with a clock past 2106 prevented every restart](future-clock.md)
- [Control messages queued for seconds in the router of a slow uplink](hidden-uplink-queue.md)
- [An introduction waited for a challenge that its receiver could not read](introduction-needs-validation.md)
- [Most peers ignored a returning node for ten minutes](lost-introduction.md)
- [An unregistered peer could not give the address of the only public node](missing-address-record.md)
- [A falling MTU was never detected](mtu-decrease.md)
- [A path was not retried after its buffer had overflowed](path-retry-after-overflow.md)
- [Long tasks closed the paths that each epoch needs](paths-in-long-tasks.md)
- [Replacing every node, and a newcomer that could not find its only live peer](replacing-every-node.md)
- [A restarted node accepted replays](replays-after-restart.md)
- [With one public node, most NATs counted as symmetric](sole-helper-misclassifies-nats.md)
- [A Join could take another node's transport key](stolen-transport-key.md)
- [Members never learned the address of the only public node](unknown-public-address.md)
- [Transport signatures had a biased nonce](biased-signature-nonce.md)
- [Founders behind symmetric NATs kept a guessed class](guessed-founder-class.md)
- [A node kept sending from its old address](stale-source-address.md)
- [Two suspensions were reported as a second process](suspension-as-duplicate-key.md)
- [Dual-stack meshes used only the founders' address family](unknown-second-family.md)
- [A restart during an IPv4 outage halted a mixed mesh](restart-during-family-outage.md)
- [A new default source paused the mesh for 30 s](suppressed-advertised-address.md)
- [A stolen secret revealed private addresses](private-address-in-lookup.md)

## Exchange and tasks

- [A merge alternated between failed groups](alternating-merger.md)
- [An era outlived its attestation collectors](departed-collectors.md)
- [A node crashed after the group count fell](fewer-groups-crash.md)
- [A changed floating-point mode went unnoticed](float-mode.md)
- [Mergers behind symmetric NAT lacked inputs](isolated-mergers.md)
- [A much larger task stopped training](larger-task-stops-training.md)
- [A lost lease cost a repair in each of its epochs](lost-lease.md)
- [Leases of another era delayed an era's first sketches](leases-of-another-era.md)
- [The members of a late group disagree on whether to send](split-late-group.md)
- [A slice kept lacking one group](slice-keeps-lacking-a-group.md)
- [Tasks of a few seconds stayed too small](short-tasks-stay-small.md)
- [A paused merger exceeds the cap](paused-node-receives-pushes.md)
- [Two merges of one group raised a false alarm](merge-inputs-share-a-key.md)
- [A partly merged update had no commitment](missing-commitments.md)
- [Replays stopped after a restart of all nodes](replays-await-evidence.md)
- [Slow nodes can lengthen epochs by over 15%](slow-node-test.md)
- [A task outlived a pause](status-pause-keeps-training.md)
- [After a restart of all nodes, the mesh waited for updates that nobody had](waits-for-lost-updates.md)
- [A large mesh did not recover from a restart](collapse-after-restart.md)
- [Departures from a trusted mesh started 16 eras in a row](departures-restart-eras.md)
- [A scheduled parent refused its child at the end of an era](lease-refused-at-era-end.md)
- [A newcomer runs no task for up to 63 epochs](newcomer-waits-for-offset-window.md)
- [With a fifth of the nodes absent, one merge per block lacked its threshold](reserves-joined-too-late.md)
- [Slow leaders raised the pace of the whole mesh](slow-leaders-raised-the-pace.md)
- [One window carried two first rounds before its own delta](two-first-rounds.md)
- [A first merge that recovered split the votes of the second](unlikely-partial-average.md)

## Recency: bases, tips and forks

- [A restarted node that reached two peers stayed in catch-up](unconfirmed-restart.md)
- [An honest node trained three epochs behind](chain-pace.md)
- [One false epoch halted a restarted mesh](false-epoch-claims.md)
- [Stale bases in a run's first epochs](first-epochs-stale-bases.md)
- [A third of the trusted keys could forge a history](forged-skip.md)
- [Nodes did not notice a second chain](fork-detection.md)
- [Late founders trained on checkpoint 0](late-founders.md)
- [The pace followed a much larger task only after 22 epochs](pace-after-larger-task.md)
- [Empty first epochs set a pace at which long tasks could not start](pace-of-empty-epochs.md)
- [A frozen tip was served as `latest`](stale-latest.md)
- [A restored peer confirmed an outdated tip](unlogged-witness.md)
- [A late founder trained on a base four epochs old](weak-first-confirmation.md)
- [A late certificate halted a bare quorum](late-certificate-lowers-epoch.md)
- [A restarted quorum outran a node that was cut off](restart-forgets-pace.md)
- [A third of a paced mesh never cast a prepare vote](late-for-good-in-a-paced-mesh.md)
- [Members that signed no certificate refused `latest`](non-signers-refuse-latest.md)
- [Each slow epoch left fewer nodes training](slow-epoch-stopped-training.md)

## Catch-up

- [An adoption never activated](adoption-single-source.md)
- [A voter that a paused mesh needed asked for its deltas every two minutes](backoff-in-a-pause.md)
- [Servers refused downloads for most of a long epoch](catch-up-refused-in-long-epochs.md)
- [A small mesh outran its newcomers](chain-outruns-downloads.md)
- [One corrupt download of the initial weights ended a node](corrupt-weights-download.md)
- [A damaged snapshot closed a finished run](damaged-last-snapshot.md)
- [A returning node downloaded snapshots without end](endless-catch-up.md)
- [A node whose account had expired never caught up](expired-account-never-returns.md)
- [A download that began without a source never started](fetch-without-sources.md)
- [A mesh with five public nodes outran its members behind symmetric NATs](few-public-nodes-outrun.md)
- [A forged state crashed nodes that caught up](forged-state-crash.md)
- [A hostile server used up the slow epochs that an honest one needed](hostile-slowdown.md)
- [A large chain state never arrived](large-state-never-repaired.md)
- [A download waited for minutes after its replies arrived again](request-timeout-after-outage.md)
- [A restart recomputed the whole chain](restart-recomputes-chain.md)
- [Newcomers that never caught up](starved-downloads.md)
- [A node that could not apply one block never got past it](stuck-tip.md)
- [On saturated uplinks, a suspended member never caught up](catch-up-behind-gossip.md)
- [A bare quorum waited for a lagging voter that no peer would serve](lagging-voter-not-served.md)
- [A mirror's manifest ended the node at every start](mirror-manifest-recursion.md)
- [Offers and refusals kept a holder's uplink full](offer-loop.md)
- [A slow mirror blocked a newcomer's snapshot from its peers](slow-mirror-blocks-peers.md)
- [A download could exclude its only running source for good](source-excluded-for-good.md)
- [One damaged entry ended a node that was catching up](damaged-entry-ends-catch-up.md)
- [Returning nodes stayed behind, and the mesh fell to a bare quorum](followers-lose-their-servers.md)

## History, repair and handover

- [Old deltas were assigned to fewer than f + 1 nodes](delta-holders.md)
- [Clean departures lost finalized epochs](departures-lose-old-epochs.md)
- [Old entries were on fewer than f + 1 nodes](entry-holders.md)
- [Healthy nodes refused old parts](failed-replay-ends-request.md)
- [The history of a finished or halted run could not be copied](finished-run-history.md)
- [A custody query stopped an honest node](handover-of-missing-initial-weights.md)
- [Leavers kept the latest epochs to themselves](handover-without-voters.md)
- [The scan left out a successor's initial weights](initial-weights-not-scanned.md)
- [A request for an epoch that no node holds never got status 503](lost-epoch-stays-busy.md)
- [Each lost segment delays every join](lost-segments-delay-joins.md)
- [The first upgraded node of a successor run ignored `--hours`](pause-awaits-updated-peer.md)
- [After a restart, the status hid missing history](restart-hides-missing-history.md)
- [Members chose the epochs that they held](chosen-replicas.md)
- [Churn lost the epochs of a retired run](retired-run-custody.md)
- [A retired run with large parts was not copied](retired-run-large-parts.md)
- [A long retired run of 0.1.0 was not copied](retired-run-long-ledger.md)
- [A migration lost pruned checkpoints](retired-run-pruned-deltas.md)
- [Each retired run had its own quarter of a thread](retired-runs-time-share.md)
- [Leavers ignored a leaver that had returned](returned-leaver.md)
- [Restoring the members one at a time lost old epochs](sequential-restores.md)
- [Requests for old weights could starve the replay of a delta](starved-delta-replay.md)
- [A restarted public node left without a handover](untested-leaver.md)
- [A leaver of a finished run dropped silent holders for ever](handover-drops-silent-holder.md)
- [Pruning deleted shared slices, and trusted replicas that had lost their stores](pruning-on-stale-proofs.md)

## Membership and admission

- [Two abandoned starts blocked an invitation](abandoned-joins.md)
- [`doctor` and `admit` accepted a banned key](banned-key-admission.md)
- [One block of departures gave a hostile tenth a third of the registry](departure-rate.md)
- [A clean departure removed the quorum](departure-removes-quorum.md)
- [An unreadable invitation file was not named](invitation-file-errors.md)
- [An invitation named only crashed nodes](invitation-to-crashed-nodes.md)
- [Invitations named the retired run](invitation-to-retired-run.md)
- [An invitation listed no peer](invitation-without-peers.md)
- [A deeply nested invitation line raised RecursionError](nested-invitation-line.md)
- [A join could leave the live members short of a quorum](join-removes-quorum.md)
- [The last public node could leave the registry](last-public-node.md)
- [A revoked key kept receiving checkpoints](revoked-key-keeps-access.md)
- [One signal aborted a scheduled departure](signal-aborts-scheduled-departure.md)
- [One ticket replaced another](ticket-overwritten.md)
- [The owner of an unused ticket was sent in a circle](unused-ticket-advice.md)
- [A ban lost its node and its reason when the account expired](ban-lost-its-reason.md)
- [A leaver that the quorum needed exited after a short outage](leaver-timeout-halts-run.md)
- [`loom invite` issued lines that could not work](unusable-invitations.md)
- [The last public leaver halted the run while it waited for a crashed member](last-public-leaver-halts-run.md)
- [Leavers behind symmetric NATs do not exit after the last public node](leavers-without-public-node.md)
- [An attendance missed the block after a failed view](attendance-behind-receipts.md)
- [A burst of joins costs some nodes four bodies](burst-of-joins.md)
- [A failed outline kept joins, receipts and proofs out of two blocks](failed-outline-delays-operations.md)
- [Joins expired on their way to a block](joins-expire.md)
- [Operations filled the windows after a partition](operations-after-a-partition.md)

## Credit

- [A member that stayed offline lost the credit of merged work](absent-member-loses-credit.md)
- [Open credit was lost at the end of a run, in a migration, and to later absentees](archived-credit.md)
- [Credit arrives after more than five epochs](credit-delay.md)
- [Merged work lost its credit when peers were absent or unreachable](credit-needs-absent-peers.md)
- [`loom credits` omitted the credit that a migration granted](credits-before-first-block.md)
- [The API omitted expired accounts](expired-credit-omitted.md)
- [A name could put a formula into the credit table](formula-after-semicolon.md)
- [A node that was stopped on a full disk lost credit](full-disk-loses-results.md)
- [A kill just after a task lost its credit](kill-before-result-sync.md)
- [A leaver of a finished run took its late credit with it](late-credit-not-handed-over.md)
- [Each request for credit verified all late proofs](late-proofs-verified-per-request.md)
- [A leaver forfeited its last tasks](leaver-forfeits-credit.md)
- [A leaver that was killed after its last task lost that credit](leaver-killed-after-last-task.md)
- [A migration dropped open credit](migration-open-credit.md)
- [`loom steer remove` dropped the open credit of the removed node](removal-drops-open-credit.md)
- [Nodes disagreed on the credit of a retired run](retired-run-late-proofs.md)
- [A leaver of three nodes forfeited its last credit](small-mesh-leaver-credit.md)
- [A node that an upgrade deregistered lost its open credit](upgrade-drops-open-credit.md)
- [Credit and evidence expired in full bodies, and joins waited behind receipts](credit-expires-in-full-bodies.md)
- [A node that loses its store loses its unproved credit](lost-store-loses-credit.md)
- [A stopped node could not prove a task that its block omitted](omitted-task-lacks-proof.md)
- [Credit fell after an upgrade](credit-fell-after-upgrade.md)
- [Credit took over 39 epochs among 4,000 nodes](credit-over-39-epochs.md)
- [`loom credits` called totals final that could still rise](credits-warning-omits-former-members.md)
- [A damaged record of late proofs lowered the final credit](damaged-late-proofs-read-as-none.md)
- [A restart discarded the reasons for missing credit](restart-discarded-credit-reasons.md)
- [A restored node reported final credit before it had the late proofs](restored-node-lacked-late-proofs.md)
- [Credit took over five epochs in a small trusted mesh](trusted-credit-delay.md)
- [A leader omitted an overdue receipt that it held](overdue-receipt-beyond-quota.md)

## Audits

- [An audit missed a forged slice of gossip rounds](audit-misses-forged-slice.md)
- [An auditor's verdict counted twice](auditor-counts-twice.md)
- [Silent auditors stopped the sampling of merges](silent-auditors-stop-sampling.md)
- [Audits were dropped on saturated cores](audits-on-saturated-cores.md)
- [What attestation and credit cannot guarantee](forgery-and-proof-of-work-limits.md)
- [The last era of a run was never audited](last-audits-never-run.md)
- [Audits stopped once nodes pruned](pruning-stops-audits.md)
- [A stopped node stayed an auditor in a registry of four](stopped-auditor.md)
- [Unreadable data stopped an auditor for good](unreadable-data-stops-audits.md)
- [Honest mergers that could not serve their inputs raised an alarm](honest-mergers-raise-alarm.md)
- [A merger signed before its inputs were on disk](merge-signed-before-sync.md)
- [Slow or absent auditors raised a permanent alarm](slow-auditor-raises-alarm.md)
- [An upgrade skipped the audits of its last blocks](upgrade-skips-audits.md)
- [Leaders that withheld their blocks lowered the rate of audits](withheld-blocks-lower-audit-rate.md)
- [A restored merger that later crashed raised a false alarm](late-fault-report-raises-alarm.md)
- [A newcomer that audited requested the wrong bases, one at a time](auditor-requests-bases-singly.md)
- [Replacing a locked parent drew the audits' sample again](parent-redraws-audit-sample.md)
- [Forgers that withheld their inputs and left caused only a notice](withheld-inputs-of-leavers.md)

## Steering and upgrades

- [A node kept submitting a change after its file was deleted](deleted-steering-file.md)
- [A departed node delays the upgrade of a registry of four](departed-node-delays-upgrade.md)
- [The successor of an upgrade never got a quorum](upgrade-without-founder-quorum.md)
- [A finished run announced an upgrade](finished-run-announces-upgrade.md)
- [`loom steer remove` could not name an expired account](expired-account-not-removable.md)
- [Ctrl-C did not stop a steering change, and did not say so](interrupted-submission.md)
- [A mistyped key was removed](mistyped-removal.md)
- [Release 0.2.0 can store a wrong state at the upgrade](outdated-activation-state.md)
- [A node of 0.2.0 did not name the release to install](outdated-node-never-exits.md)
- [A pause used up the run](pause-consumes-run.md)
- [A retired key regained control](retired-key-schedule.md)
- [A run finished before its adoption](run-end-discards-adoption.md)
- [A repeated adoption activated although no node stored its weights](stale-adoption-readiness.md)
- [`steer show` ignored a trusted checkpoint](steer-show-trusted-checkpoint.md)
- [Changes were reported as done](steering-without-effect.md)
- [The upgrade banned an honest node of 0.2.0](upgrade-bans-outdated-node.md)
- [A removed node blocked the upgrade of a mesh of four](banned-node-blocked-upgrade.md)
- [An offline node could not verify an upgrade](bare-quorum-hid-upgrade.md)
- [An extended run trained at a rate near zero](extended-run-stays-cooled-down.md)
- [Options of the first start ended a node at the upgrade](first-start-options-ended-node.md)
- [The only public node missed the last block of an upgrade](only-public-node-missed-last-block.md)
- [The new release refused to stage itself](release-could-not-stage-itself.md)
- [A restored public node told offline nodes nothing of an upgrade](restored-node-served-no-upgrade.md)
- [A second adoption deleted the weights that it had just obtained](second-adoption-deleted-its-weights.md)
- [A steered task duration was silently limited](steered-task-duration-is-capped.md)
- [`loom steer submit` waited for an observer](steering-through-observer.md)
- [An upgrade changed the ports of public volunteers](upgrade-changed-ports.md)
- [An upgrade silently dropped a scheduled adoption](upgrade-dropped-adoption.md)
- [An upgrade dropped a raised audit alarm](upgrade-dropped-audit-alarm.md)
- [A full disk ended a node at the upgrade](upgrade-exited-on-full-disk.md)
- [A migration performed an adoption that its run never reached](adoption-after-the-end.md)
- [A rotation made revoked invitations valid again](retired-admission-key.md)
- [An upgrade from 0.4.0 forgot the retired admission key](upgrade-forgot-retired-key.md)
- [An upgraded directory ignored `--run-id`](upgraded-node-ignores-run-id.md)

## Migration

- [A run that steering had ended early ignored its original `final_epoch`](ended-run-ignores-config.md)
- [A volunteer's settings did not survive a migration or a pause](follower-needs-old-options.md)
- [A late follower forgot its live peers](late-follower-forgets-peers.md)
- [A migration accepted an altered member file](migration-altered-member.md)
- [`migrate --config` damaged the model](migration-config.md)
- [A migration discarded audits without an alarm](migration-discards-audits.md)
- [A migration ended the divergence alarm](migration-ends-divergence-alarm.md)
- [A migration forgot the peers' current addresses](migration-forgets-addresses.md)
- [A migration dropped epochs that its directory recorded](migration-ignores-recorded-epoch.md)
- [A newcomer's directory rolled a run back to epoch 0](ticket-epoch-ignored.md)
- [A migration lifted a ban](migration-lifts-ban.md)
- [Members were refused after a migration](migration-locks-out-members.md)
- [`loom migrate --config` accepted a plan that exceeds the cap](migration-overfills-window.md)
- [Two migrations shared a run id](migration-rehearsal.md)
- [A node could not follow a successor](migration-source-run.md)
- [A true successor was called none](missed-released-migrations.md)
- [An overwritten genesis counted as a migration](overwritten-genesis.md)
- [The rehearsal of a second migration forked the successor](rehearsal-of-second-migration.md)
- [A second migration voided the tickets of the replaced successor](replaced-successor-tickets.md)
- [A directory's outdated old store replaced its successor](second-migration-rolls-back.md)
- [The successor of a finished run of 0.2.0 trained too few epochs](settling-blocks-counted-as-trained.md)
- [A successor forgot the state of its run](successor-drops-state.md)
- [Steered data kept a dead location in a successor](successor-keeps-data-location.md)
- [A successor ignored a linked store](successor-linked-store.md)
- [A successor's founders never got its weights](successor-weights-on-a-volunteer.md)
- [A survivor that was catching up could not migrate](survivor-behind-its-ledger.md)
- [`loom migrate` refused a diverged run of 0.1.0](diverged-run-could-not-migrate.md)
- [A few founders activated an inherited upgrade](few-founders-inherited-upgrade.md)
- [An invitation of an earlier run lost its peers](invitation-lost-peers-in-successor.md)
- [A migrated run looked like a blocked port](migrated-run-looked-like-blocked-port.md)
- [`loom migrate --config` ignored `min_task_seconds`](migration-ignored-minimum-task-duration.md)
- [`loom migrate --config` tuned the settings for the founders alone](migration-tuned-for-founders.md)
- [The founders could not follow a successor that was created again](recreated-successor-locked-out-founders.md)
- [A piped config of a migration kept the old data](migration-read-config-twice.md)
- [A banned node stayed in `syncing` in a successor](banned-key-in-successor.md)
- [A follower accepted a successor that contradicted its own store](follower-accepts-altered-inheritance.md)

## Verification, export and clients

- [Seven leads that gave a wrong or misleading result](misleading-commands.md)
- [An altered export passed `verify --model`](altered-export-verifies.md)
- [A source could roll a client back](claimed-latest-epoch.md)
- [The client left a partial file after each interruption](client-partial-files.md)
- [One damaged record read as an empty chain](damaged-latest-epoch.md)
- [A directory passed forged weights under a trusted hash](directory-taken-on-trust.md)
- [Verification needed data that no update had used](discarded-tasks-replayed.md)
- [A diverged run of 0.1.0 was called invalid](diverged-released-run.md)
- [A downloaded retired run was reported as a mismatch](downloaded-run-mismatch.md)
- [Each adoption doubled the time of verification](exponential-adoptions.md)
- [The exported tokenizer was wrong or missing](exported-tokenizer.md)
- [Exports of migrated runs could not be verified](finished-successor-without-certificate.md)
- [An interrupted export never resumed](interrupted-export.md)
- [A late joiner's directory was called corrupt](late-joiner-operator-commands.md)
- [`invite` and `verify` were silent for minutes](light-client-stride.md)
- [Old weights took a whole thread](old-weights-thread-share.md)
- [Operator commands trusted any directory's first entry](operator-commands-trust-skips.md)
- [A starting node broke verification on a read-only mount](read-only-reader-and-node-start.md)
- [A request during a clean stop got status 500](request-during-stop.md)
- [A restored directory answered for the latest epoch](restored-directory-as-source.md)
- [A restored directory hid the retired run that it had downloaded](restored-directory-hid-retired-run.md)
- [The routes of a retired run ignored unknown parameters](retired-routes-ignore-parameters.md)
- [A suspension blocked old epochs](suspension-spends-time-budget.md)
- [Epoch 0 of a successor ignored the trusted checkpoint](trusted-checkpoint-at-epoch-zero.md)
- [Unavailable data was reported as an invalid chain](unavailable-reported-as-invalid.md)
- [Clients waited silently for an hour](unobtainable-epoch.md)
- [A client answered with a cached epoch after its node's migration](client-after-migration.md)
- [Threads that shared a client called an honest node invalid](client-shared-by-threads.md)
- [A second download appended to verified weights](concurrent-weight-downloads.md)
- [An oversized integer in a source's genesis ended its clients](genesis-integer-overflow.md)
- [The HTTP server lacked two required forms](http-continue-and-absolute-form.md)
- [An outdated directory warned only after 30 minutes](idle-directory-warned-late.md)
- [Commands called an intact directory corrupt](intact-directory-called-corrupt.md)
- [An observer served an old tip as `latest` after a system suspension](observer-after-suspension.md)
- [An observer served a chain that its trusted checkpoint contradicted](observer-ignores-trusted-checkpoint.md)
- [An observer kept a slow source, and fell behind without an alert](observer-keeps-slow-source.md)
- [One lost delta or state stopped an observer](observer-lost-delta.md)
- [An observer that was stopped during the lowest loss missed a divergence](observer-misses-divergence.md)
- [An observer of a finished run served too little credit](observer-omits-late-credit.md)
- [One source kept an observer in phase `syncing`](observer-single-confirmation.md)
- [One slow status froze an observer](observer-slow-status.md)
- [An observer with three honest sources never got the weights](observer-sources-time-out-in-turn.md)
- [An observer's stall came too early or too late](observer-stall-threshold.md)
- [An observer's first start waited an hour for one source](observer-start-waits-for-source.md)
- [Two observers kept each other's old tip current](observers-confirm-each-other.md)
- [A model that `fetch_model` offloaded to the disk could not run](offloaded-model-file.md)
- [Requests for old weights got no response for minutes](old-weights-without-response.md)
- [A proxy's rate limit stopped commands and observers](proxy-rate-limit-stops-clients.md)
- [`loom publish` deleted a directory that it had not created](publish-deletes-user-directory.md)
- [`loom publish` published the retired run after a migration](publish-retired-run.md)
- [`loom replay` accepted a block that the trusted checkpoint excluded](replay-outside-trusted-checkpoint.md)
- [A trusted certificate without a subjectAltName was refused](common-name-certificate.md)
- [Old weights got status 503 when a delta was pruned during the request](delta-pruned-during-request.md)
- [A failed `loom publish` deleted the mirror](failed-publish-deletes-mirror.md)
- [The client called the proof of a lagging observer invalid](client-accused-lagging-observer.md)
- [An observer ignored an honest source's losses for an hour](observer-ignored-honest-loss.md)
- [An observer gave no remedy for an earlier run](observer-promised-earlier-run.md)
- [`loom replay URL` could replay another block than it had verified](replay-fetched-verified-block-again.md)

## Training data and mirrors

- [`loom data prepare` trained on test splits, and plans ignored the corpus size](evaluation-split-trained.md)
- [Preparation altered text without a report](altered-training-text.md)
- [A pass skipped and repeated training data](data-position.md)
- [A whole input file was held out without a notice](held-out-files.md)
- [An import dropped a trained output layer](import-drops-output-layer.md)
- [`prepare` skipped a `.json` corpus that was nearly all of its input](json-corpus-without-text.md)
- [A local copy hid a steered mixture component](local-copy-hides-component.md)
- [`prepare` skipped a corpus whose first record was long](long-first-record.md)
- [A long mirror outage stopped nodes, and a slow mirror was never left](long-mirror-outage.md)
- [Long Parquet rows exceeded the memory bound](long-parquet-rows.md)
- [A malformed HTTP response ended nodes](malformed-mirror-response.md)
- [A given mirror stopped a run with a directory source](mirror-beside-directory-source.md)
- [A brief mirror error ended a verification](mirror-error-ends-verification.md)
- [A mirror's failure ended or stalled nodes](mirror-failures.md)
- [A mirror outage gave status 500](mirror-outage-status-500.md)
- [A skipped record was stored in part](partly-skipped-record.md)
- [Preparation exceeded its memory bound](preparation-memory.md)
- [A mirror's password was published in the genesis](published-mirror-password.md)
- [A short mixture component ended every node](short-mixture-component.md)
- [Corpus files were skipped, and other files stopped the command](skipped-corpus-files.md)
- [Nodes could not use a copy of steered data](steered-data-copy.md)
- [One mirror error ended a verification at steered data](steered-mirror-error.md)
- [Steering to new data failed if the original had moved or needed a password](steering-needs-original-data.md)
- [A stored `--training-data` hid the run's own data](stored-data-location.md)
- [A mirror outage was reported as a lack of memory](worker-start-error.md)
- [`loom eval` scored the JSON syntax of piped records](eval-scored-piped-json.md)
- [`loom data prepare corpus/*/*.jsonl` trained on the test split](globbed-split-trained.md)
- [`loom data import-model` ignored added tokens](import-ignored-added-tokens.md)
- [Mirrors failed behind ordinary servers and CDNs](mirror-behind-ordinary-servers.md)
- [`loom data prepare` needed 1 kB for each source file](prepare-memory-per-file.md)
- [`loom data prepare` changed line endings and skipped zeroed gzip members silently](prepare-silent-changes.md)
- [Requests reached a data mirror during its `Retry-After`](retry-after-per-store.md)
- [A slow data mirror delayed a node's initial weights](slow-mirror-blocks-initial-weights.md)
- [The query of a URL was logged, and not sent](url-query-logged.md)
- [One mirror's `Retry-After` blocked another](retry-after-blocks-other-mirror.md)
- [A space or an `@` in a URL exposed its signed query](url-redaction-misses-query.md)
- [A Parquet file of long documents exceeds the memory of `prepare`](parquet-page-memory.md)
- [A mirror that shortens ranges broke the download of imported weights](shortened-range-broke-weights.md)
- [`prepare corpus/*` trained on `validation_matched/`](suffixed-split-directory.md)

## Status, monitor and dashboard

- [The status said "too slow" 50 epochs after a load had ended](stale-task-duration.md)
- [An adoption cleared a true divergence alarm](adoption-clears-alarm.md)
- [The divergence alarm named one cause of two](alarm-after-data-change.md)
- [`loom watch` and the metrics were silent on a banned node](banned-node-looks-healthy.md)
- [An open dashboard hid a divergence from a newcomer](dashboard-hides-divergence.md)
- [The dashboard mishandled pending requests](dashboard-pending-requests.md)
- [A newcomer missed an earlier mild divergence](divergence-before-first-start.md)
- [The status of an expired account showed no credit](expired-account-status.md)
- [A falling loss raised the divergence alarm](false-divergence-alarm.md)
- [A restart in a halted run ended the divergence alarm](halted-restart-alarm.md)
- [The status counted a merged update as omitted](merged-share-without-commitment.md)
- [The divergence alarm compared with an assumed loss](monitor-divergence-baseline.md)
- [`status --json` printed control codes](monitor-json-control-codes.md)
- [The loss curve stayed incomplete without a note](monitor-loss-curve.md)
- [NaN logits raised no alarm](monitor-nan-logits.md)
- [Rates included stalls and frozen tips](monitor-rates.md)
- [`watch --tensorboard` hung on a full disk](monitor-watch-full-disk.md)
- [A node reported the loss of placeholder weights](placeholder-weights-loss.md)
- [After a restart, the status denied computed tasks](restart-denies-tasks.md)
- [A restored node's dashboard never showed the epochs that it had fetched](restored-loss-curve.md)
- [Figures contradicted the node's state](status-contradictory-figures.md)
- [The status misreported mirror outages](status-data-errors.md)
- [The status denied tasks whose results were lost](status-denies-lost-results.md)
- [Refused and banned nodes were told to wait](status-refused-node.md)
- [The status denied credit that it could not see](status-unknown-credit.md)
- [The status did not name a missing public node](status-without-public-node.md)
- [A node without weights reported no stall](stuck-download-is-no-stall.md)
- [`loom watch` made TensorBoard drop its earlier points](tensorboard-drops-points.md)
- [The dashboard cancelled downloads and showed outdated or unclear text](dashboard-downloads-and-wording.md)
- [A halted mesh advised no action](halt-without-remedy.md)
- [`loom node` repeated a line about missing credit](repeated-credit-line.md)
- [The status gave two wrong reasons for missing credit](status-denies-merged-update.md)
- [The count of merged tokens was too high](token-count-includes-shared-batches.md)
- [`loom watch` ended without the loss of the final weights](watch-omitted-final-loss.md)
- [A tip that arrived during an evaluation was never evaluated](last-tip-not-evaluated.md)
- [The dashboard reported a refusal as silence](dashboard-hid-refusal.md)
- [`loom watch` exited at an upgrade](watch-ended-at-upgrade.md)

## Set-up, service and files

- [A closed terminal counted as two signals](closed-terminal.md)
- [Two commands replaced a new key](concurrent-keygen.md)
- [Deferred departures outlasted the reserve of `--daily-traffic`](deferred-departures-outlast-reserve.md)
- [`loom doctor` passed an expired invitation](doctor-expired-invitation.md)
- [`loom doctor` checked the run as it had started](doctor-reads-only-genesis.md)
- [`doctor` passed invitations and tickets that admit nobody, and measured the wrong disk](doctor-stale-admission.md)
- [`loom doctor` trusted a stale process id](doctor-stale-process-id.md)
- [`loom doctor` accepted a used or revoked invitation](doctor-used-invitation.md)
- [Two errors that did not name their cause](errors-without-a-cause.md)
- [A closed terminal killed a paused node](hangup-during-pause.md)
- [`loom init` accepted a weight that stops every node](init-oversized-weight.md)
- [`keygen --reuse-key` dropped the name or address](keygen-drops-fields.md)
- [A killed `keygen` or `init` could not be repeated](killed-keygen.md)
- [A paused node published a `runtime.json` without addresses](paused-node-runtime-file.md)
- [`mesh.daily_traffic_bytes` ended at 2 GB](service-daily-traffic-bound.md)
- [A departure could exceed `--daily-traffic`](service-departure-traffic-limit.md)
- [A paused node looked absent and exited with 130](service-pause-exits-with-failure.md)
- [A service could not restart a node with local data](service-restart-lacks-data.md)
- [A node could not start on a full disk](service-start-on-full-disk.md)
- [The service manager killed a departing node](service-stop-timeout.md)
- [A crash could reset the day's traffic count](service-traffic-count-reset.md)
- [The store treated its whole directory as its own](store-deletes-foreign-files.md)
- [A disk error cancelled a stop](store-error-cancels-stop.md)
- [`loom plan` understated times and disk space, and accepted plans that exceed the cap](understated-plans.md)
- [Errors printed passwords and terminal escapes](unsanitized-errors.md)
- [Outputs were not synced, and a killed command blocked its repetition](unsynced-outputs.md)
- [`loom doctor` passed an unwritable store, and named a wrong protocol version](unwritable-store-passes-doctor.md)
- [`loom plan` printed an impossible task, memory need and join time](impossible-forecasts.md)
- [A data directory accepted UTF-16 files](utf-16-directory.md)
- [A later start forgot the advertised host name](advertised-name-not-stored.md)
- [`loom plan`, `loom trial` and `loom doctor` assumed different speeds](forecasts-used-three-speeds.md)
- [Labels missed a linked file, and were altered in redirected CSV](labels-lost-in-links-and-redirections.md)
- [A signal during the start was lost](signal-lost-in-callback.md)
- [The sign-up page erased unseen lines, duplicated requests and mixed runs](signup-lost-requests-and-lines.md)
- [A name that did not resolve yet stopped a member](unresolved-name-stopped-member.md)
- [`loom plan genesis.json` assumed another speed than its run file](genesis-plan-speed.md)
- [`loom doctor` refused the options that `loom node` accepts](doctor-refused-deleted-invitation.md)

## Test bed

- [`loom cluster run` did not exit after SIGINT](cluster-interrupt-waits.md)
- [A campaign of ordinary events](ordinary-events.md)
- [The checker passed a run without updates](unchecked-progress.md)
- [Tests in real time failed now and then](tests-in-real-time.md)
