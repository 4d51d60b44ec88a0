# Open bugs

The [README](../README.md#known-issues) describes them. Each test here is a strict expected failure under `tests/`.

| Bug | Test file | A fix |
|---|---|---|
| An isolated quorum of disk snapshots forks | `consensus/test_rollback_check.py` | [Is impossible](bugs/disk-snapshots.md) |
| A memory snapshot whose clock stands still signs before a peer answers; a quorum of them forks | `consensus/test_rollback_check.py` | [Is partial](bugs/memory-snapshots.md): a confirmation before each signature failed, and no machine with a generation counter was at hand |
| A restored node signs if all holders of its signatures withhold them | `consensus/test_rollback_check.py` | [Is impossible](bugs/silent-aggregators-hide-rollback.md) |
| Over half of the trusted keys forge a history; departures leave a hostile third | `chain/test_departure_trust.py` | [Needs the brief's bound](bugs/departure-rate.md) |
| Under churn, an old epoch has fewer than `f + 1` holders | `sync/test_repair.py` | [Exceeds the uplinks](bugs/delta-holders.md) |
| A leaver has no path to the remaining node | `sync/test_handover.py` | [Is partial](bugs/handover-without-voters.md): it waits for a bounded time |
| Restores that ignore `History` lose deltas | `sync/test_sequential_restores.py` | [Cannot stop an erasure](bugs/sequential-restores.md) |
| An omitted task has no proof if no honest partner proves a later one | `chain/test_result_proofs.py` | [Is partial](bugs/omitted-task-lacks-proof.md); commitments in every statement are left to try |
| Withheld inputs of a group that leaves cause only a notice if a contributor's sketch is missing | `chain/test_audit_alarms.py` | [Is partial](bugs/withheld-inputs-of-leavers.md) |
| An observer serves no predecessor | `cli/test_observe.py` | Was not tried; [its answer names a member](bugs/observer-promised-earlier-run.md) |
| A withheld block redraws the sample of merges | `chain/test_audit_cases.py` | [Failed](merge-audits.md): sampling by each node only moves the veto |
| A stolen secret decrypts address lookups | `network/test_neighbors.py` | [Is partial](bugs/private-address-in-lookup.md): they hold no private address |
| Denial of service by members | `chain/test_hostile_declarations.py`, `testbed/adversaries/test_remaining_attacks.py` | [Failed or was not tried](bugs/remaining-denial-of-service.md) |
| The cost of invalid signatures | `testbed/adversaries/test_adaptive.py` | [Failed](bugs/invalid-signature-cost.md) |
| Quick churn; a departure during two crashes; two of four leave; merging after a restart of all | `membership/test_open_halts.py` | [Failed](bugs/pauses-below-two-thirds.md) |
| Founders that crash just before an upgrade | `cli/test_upgraded_genesis.py` | [Is impossible](bugs/upgrade-without-founder-quorum.md) |
| Long epochs at a bare quorum | `consensus/test_bare_quorum.py` | [Is partial](bounded-waits.md): 2 of 40 seeds remain |
| Leavers behind symmetric NATs stay once the last public node has exited (a regression) | `membership/test_departure_liveness.py` | [Cannot tell that from its restart](bugs/leavers-without-public-node.md) |
| Two public nodes that are full or down silence members behind symmetric NATs | `consensus/test_recovery.py` | [Is open](bugs/full-public-node.md) |
| A late lock costs a third view | `consensus/test_refused_messages.py` | [Is open](failed-views.md) |
| A newcomer from a snapshot runs no task for up to 63 epochs | `node/test_private_state.py` | [Is open](bugs/newcomer-waits-for-offset-window.md) |
| Tasks of a few seconds lengthen the epochs | `testbed/simulator/test_timeline.py` | [Is partial](bugs/short-tasks-stay-small.md): 3 of 24 seeds remain |
| Evictions on slow uplinks | `membership/test_slow_uplinks.py` | Needs more than such an uplink carries |
| Credit of very short tasks in a trusted mesh takes six epochs | `membership/test_simulated_credit.py` | [Is partial](bugs/trusted-credit-delay.md) |
| A burst of joins costs some nodes four bodies | `membership/test_simulated_membership.py` | [Is partial](bugs/burst-of-joins.md) |
| The state keeps every key | `membership/test_expiring_operations.py` | Was not tried |
| The end of a run waits for one audit's replay | `chain/test_final_audits.py` | [Failed](end-of-run.md) |
| A smaller payload can load the mergers more | `chain/test_planner.py` | [Was not tried](merge-latency.md#the-payload) |
| The cap in pauses, long epochs and failed rounds, and under an attacker's requests | `consensus/test_traffic_cap.py` | [Is partial](sending-within-the-cap.md). Three failed rounds behind NAT exceed it on three of eight seeds |
| The cap at a full node whose new parents have no path | `network/test_flow_control.py` | [Is partial](bugs/credit-of-new-parents.md) |

Several tests of the cap pass or fail by under 4 kB, so any change of the protocol [can flip them](voter-and-pacemaker.md#seeds-do-not-survive-a-new-genesis-format).

No test is large enough for these faults of [real runs](faults-among-4000.md): overruns and lasting slow epochs after a partition or a restart, and an overrun after two failed views.
These have no test either: the late proofs that observers and `/runs/OLD/v1/credits` omit after an upgrade, [a finished run's restarted node without peers](bugs/restored-node-lacked-late-proofs.md),
[keys that an earlier release has retired](bugs/upgrade-forgot-retired-key.md), [the memory for long Parquet pages](bugs/parquet-page-memory.md), a small mesh's wait for the old ledger, default blocks after a partition of a fifth of 240 nodes,
and [slow nodes that lengthen the epochs](bugs/slow-node-test.md), whose tested seeds pass by their draws.
[The checks of protocol 4](checks-of-protocol-4.md) list further leads.

## Not measured

- A migration of more than eight processes, and an upgrade of more than 42, or under systemd, Docker or Windows.
- The cost of one more sync per task on a slow disk.
- [Replacing every node](bugs/replacing-every-node.md) three times in a mesh of 100, and the handover of 100 founders with a large state, which
  exceeded its script's 300 s.
- A third new seed of `benchmark-16.toml`, and all 20,000 epochs of [the soak](soak.md). Their runs precede the last fixes.
- 500 seeds of `ordinary` on the last commit: 513 and 519 passed on two earlier ones.
- 24 seeds per campaign family ([4 to 13 ran](release-scenarios.md)), 4,000 simulated nodes with hostile leaders or a mass crash, and 1,000 real nodes on one machine.
- The final checks of a whole run of 4,000 nodes, which [need over seven minutes](real-speedup.md#the-releases-runs).
- The same-direction attack with a captured group on real processes; [without one, the loss is equal](same-direction-attack.md). Without a network, 2 captured groups of 15 raise it by 0.7%, but 1 of 4 by 7.2%.
- Credit within 39 epochs, and the registered share, in a long run of 4,000 nodes. `S` of eight trusted nodes since their periods became shorter.
- Anything on a GPU since [its memory was bounded](gpu-memory.md).
- The cost in loss of [the smaller payload behind NAT](bugs/payload-behind-nat.md) and of [repeated shared batches](bugs/long-mirror-outage.md).
- A catch-up with the [archived tasks](bugs/archived-credit.md) of a long run.
- [Joint proofs after a migration](bugs/migration-open-credit.md), except among six simulated nodes. With 4,000 they need about 40 epochs (calculated).
- A Windows junction as `store/`, which only a stub has tested, and a full disk of a copy-on-write file system.

## Leads

- On starved machines, two runs of 512 nodes ended with over 400 nodes behind, and one [exceeded the cap](against-0.4.0.md), as did one of 0.4.0. A valid run ended with 183 behind, and a trial of 0.4.0 with 246.
- Public attackers that overstate their rates can become the parents, for certificates, of all nodes behind symmetric NATs. [Limiting their rates failed](relay-slots.md).
- Four of 106 [campaign seeds](release-scenarios.md) with long tasks exceed the cap or merge under 90%. Two [short runs of 512 nodes](against-0.3.0.md) exceeded the cap, with epochs of up to 243 s. None was traced or has a test.
- An independent tester made three records of 12 to 14 real nodes behind NAT, the last at `bb6be74c`: 83,217 requests and 66 faults. They show no fork, lost epoch or falling credit. One window
  had 106% of the cap, credit took up to 12 epochs, and `loom verify` at a newcomer exceeded 150 s.
- In 130 simulated nodes with a crash in every epoch, one running node with a slow uplink lacked the credit for 4 of 9,023 tasks after 25 epochs. They were still open, and its proof was under way.
  One mesh of 32 with such churn halted without a known cause.
- At eight times the benchmark's churn, 400 simulated nodes had not recovered from a partition after five blocks. Views from the fourth on open new paths.
- The roots' quota of operations ignores headers, so [full bodies exceed the relays' guarantee](eviction-time.md).
- A root in a stuck vote phase receives reports without a bound: 26 kB in 80 s among 160 simulated nodes.
- A chain state comes only from founders and the invitation's peers. Once most founders have left, those few serve all of it.
- An independent tester made four records of the new overlay, with 11 to 46 keys, NAT and 622 epochs. They show no fork, rollback or lost credit. In the last,
  3 of 1,105 windows exceeded the cap, two of them at a suspended node, and 71 tasks behind NAT waited over five epochs for their credit. They had no attackers.
- A lock that forms after over a third have voted in the next view [still costs a third view](failed-views.md). A hostile root can cause that.
- Above about 25 s an epoch, the churn of 4,000 nodes [fills every body](body-size.md).
- `test_old_epochs.py` (three founders) and `test_any_share_of_the_nodes_leaves_at_once` depend on their draws: the latter exceeded the cap on one of six further runs.
- Three more tests [pass by their draws](seeded-test-margins.md). With 32 waiting joiners, one node received up to 34 `Join`s in an epoch, where the test allows 24.
- While no honest source delivers, a hostile one can delay a download's requests by eight timeouts each.
- When 192 nodes declared readiness at once, a view failed.
- Campaign seeds `staggered` 0, `home` 2, `outage` 9100 and `mixed` 103 exceeded the cap, with 83 to 94 kB, on builds before the last. None was traced.
- `test_download_of_blocks_is_no_stall` failed once, [probably in a true stall](bugs/misleading-commands.md), and on none of 32 seeds afterwards.
- Once all founders have left, a newcomer of 4,000 nodes downloads 4.3 MB, and a replaced node costs 250 to 320 bytes of operations. The cap allows 3.4 MB and 240 (calculated).
- An independent tester made four records of protocol 3, with 7 or 8 real founders: 2,331 epochs, about 63,000 requests and 79 faults. They show no
  lost data, fork or wrong credit, and 17 of 20 checks held. Credit took up to 13 epochs, nine windows in stalls had up to 231% of the cap, and
  `loom verify URL` at a newcomer exceeded 150 s, because the cap lets it fetch only about seven old epochs per new one. They had no attackers, NAT or damaged disks.
- A record of 98,026 client requests of protocol 2, at ac66c1e, could observe 111 of 117 promises. Its checker flagged ten:
  - Seven are in the table above: the fork of disk snapshots, deltas after restores that ignored `History`, late credit, and two of four stopping.
  - One node of five did not serve two of 16 sampled checkpoints of a twice migrated run in time. No answer was wrong.
  - Two probes failed in their own code, one because `loom watch` now writes subdirectories. Several runs of `loom verify URL` timed out on the loaded machine.
- The cap limits a handover in bytes per epoch: seven founders need about 250 epochs to hand 900 to three newcomers (extrapolated).
- Members behind symmetric NATs needed up to 190 epochs to join `benchmark-16.toml`.
- `loom verify URL` takes minutes on saturated cores, and so does `loom invite` without a trusted checkpoint at a newcomer's URL.
- A member that awaits its history does not declare that on the chain.
- A catch-up once stood still for eleven epochs in `test_node_without_deltas_for_twelve_epochs...`. That was not traced.
- The records of an upgrade travel in plain UDP, which neither the simulator nor its checker of the cap covers.
- Earlier pauses of a run of 0.2.0 count as trained epochs in its successor.
- Stalling auditors delay the end of a run. One run with `audit_fraction = 1` had not finished after 150 s on saturated cores.
- Expired accounts, archived tasks and relays' reply paths grow with each key. So does [open credit](late-receipts.md#what-remains), by about 0.45 MB in 830 blocks of 4,000 nodes (calculated).
- A directory that is behind answers as of its last stored epoch, which it names. It [asks no peer](bugs/idle-directory-warned-late.md).
- The HTTP API has no authentication or TLS, as documented.

## Tests that a second reader found weaker

- No test asserts any more that a full node of a large mesh refuses votes, since it no longer does. A restarted full node's first waiver no longer covers retries.
- The test of proofs after a migration of 4,000 members is arithmetic, which assumes that a tenth prove separately.
- The campaign's `long_tasks` and `mixed` cases, and `staggered-19`, pass by their draws. In the first, 32 voters remain for a quorum of 31, and one epoch takes 650 s.
- `chain/test_departure_trust.py` allows exactly a third of hostile nodes after departures, who can halt but not fork. The
  strict bound stays an expected failure.
- The test of an absent node's credit checks its tasks up to its removal, and waits for its catch-up instead of a fixed epoch.
- The test of an old ticket hides an entry to force the skip, and that of a founder's own chain compares a later epoch.
- `test_killed_node_recovers` [waits for a lost vote log](bugs/recovery-test-precondition.md).
- An absent member's credit is tested once it returns, and the newcomer's alarm with a stubbed survey, beside one test of a real node.
- The custody checker does not count a concurrent leaver for 12 epochs after its restart. No campaign draws `request_slowdown`.
- `test_group_that_merges_two_slices_of_the_same_sketches_passes_its_audits` requires verdicts to be submitted by block 22, and no longer to be included.
