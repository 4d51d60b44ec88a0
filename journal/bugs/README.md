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

## Test bed

- [`loom cluster run` did not exit after SIGINT](cluster-interrupt-waits.md)
- [A campaign of ordinary events](ordinary-events.md)
- [The checker passed a run without updates](unchecked-progress.md)
