# Independent checks of the fixes for protocol 4

Each tester was a model that had written none of the code, and worked for 30 to 55 minutes on unchanged programs. The machine was heavily loaded, so no result says anything about speed.

| Part | Code | Found | Held |
|---|---|---|---|
| The core, with a record | 0.4.0 | Three halts in meshes of both address families | 147 epochs and 19,689 requests with latency and reordering: no fork, lost checkpoint or honest ban. Credit was late, and an observer's stall report was wrong |
| Clients and connectors | 0.4.0 | 13 faults of observers, mirrors, `prepare` and the sign-up page | Mirrors of several files, damaged archives, 103 variants of input files |
| The operator's tools | 0.4.0 | Five faults of adoptions, invitations, steering and staging | Damaged retired stores, unreadable steered data |
| The new observer, mirrors and client | `47f3677` or just before | Five faults, three of them regressions. A failed `loom publish` deleted its mirror | An observer's answers on 88 routes under faults; 36 rounds of killed publishers and downloads |
| Rollback, audits, leavers and credit | `47f3677` | Two leavers that never exited, and a false alarm | Two fault runs of six nodes. It ran no disk snapshot or forger |
| Halts and the transport, with a record | `aba7ae2` | Two halts and three regressions | 105 epochs and 12,359 requests behind NAT: no fork, rollback or lost credit. One of 582 windows had 110% of the cap |
| The upgrade steps and the commands | `828eb46` | Members that refuse `latest`, two faults of split detection, two of `loom plan`, and a gap in the steps | The changelog's steps with seven nodes of 0.4.0 and a pip installation; a discarded successor |
| The work on speed | `aefa6dac` | Late credit in a trusted mesh, which is older | Tickets and invitations of 0.4.0 after an upgrade and a key rotation; 172 epochs, 19 faults and 12,827 requests behind NAT. It ran no deep tree or hostile leader |
| The core, with two records of 90 to 142 nodes, NAT and attackers | `3f5b81dc` | Three faults with damaged or empty disks; two gave too little final credit | 491 blocks and 74,067 requests: no fork, lost credit, stale `latest` or false alarm. Five windows had 101 to 106% of the cap. The final replays did not run |
| Clients and connectors | `3f5b81dc` | Five faults of `credits`, `prepare`, the client and the dashboard | 921 calls during 11 faults, and 75 forged inputs |
| The operator's tools | `3f5b81dc` | Five faults of migrations, rotations and `credits` | The upgrade of 42 nodes from 0.4.0, with all nine checks and both runs verified; three smaller ones under 46 faults |
| Deposits, audits and migrations | `6e35cb0c`, `532cfaf1` | Late credit in no range, and a key that 0.4.0 had retired | An upgrade with 24 faults; 13,440 duplicated datagrams. Credit that seemed to be missing was that of replayed tasks without an assignment (rerun once) |
| The reserve, recovery and relays, with records of 136 and 210 nodes | `3c4aac98` | A regression: empty blocks instead of a pause behind a full public node. A halt with two such nodes | 194 blocks: no fork, stale base, honest ban or lost credit, and 1,015 updates replayed. On starved cores, 35 overruns, and six `latest` answers of cut-off or full nodes that were three epochs old |

The [bugs](bugs/README.md) have an entry for each fix. The latest fixes of each part have had no further tester.
Nearly all scripts of the finds ran once after their fix, not ten times, and about half of their controls ran.

## 42 real nodes from 0.4.0

They had 34 homes behind Linux NAT, six kills, an offline member, a ban and a pending adoption (at `d6c7eb1`). The script's last wait never held, so its results were checked afterwards: one successor
with every epoch, the ban, the adoption and the ports. All 41 members ended above their old credit, and the successor verified. The verification of the old run was stopped at epoch 55 of 84.
The unchanged script passed whole at `3f5b81dc`, in 24 minutes on three cores.

## Tests whose expectations changed

Second readers found no test that became an expected failure. They found these weaker:

- The test of departures after an era's seed is known now spreads its leavers. With the new run id, the old ones made a group too small, which prescribes another draw.
- Open tasks may expire 48 blocks later, and two tests that required an alarm for a merge without a verdict are replaced. Both follow the new rules.
- The last node of a halted run must now stay after its handover.
- The plans of a run file and of its genesis are compared with an explicit speed if the file states one. They were equal only because both ignored it.

Three set-ups changed without a second reader: the eclipse test also removes a next leader's early source, one upgrade test samples no audit, and the other reads all of `steer show` from one output.

The new run id alone failed twelve tests. These pass again by their draws, without a fix:

- `test_waiting_joiners_do_not_converge_on_one_node`, `test_retained_inputs_do_not_accumulate`, and the test of forged later certificates, which also passes on six further seeds.
- `test_nodes_that_request_old_slices_without_end_cannot_block_a_joiner` fails on seeds 2 and 5 of six further ones. Two attackers whose heartbeats are lost count as earlier
  downloads, and hold each server's only slot. That is the [quota of four downloads](bugs/remaining-denial-of-service.md).

## Leads

- `--run-id` does not open a discarded successor. The upgrade steps omit a sign-up pool.
- One mixed-family campaign seed had six empty blocks in a row. The chain registers a newcomer that reaches no public node, and an invitation from a directory names one address per node.
- `IgnoreSender` is permanent. No honest trigger is known.
- A leaver stops following upgrades, and `--hours` has no limit in a paused mesh.
- Attackers that delay their own proofs can suspend the expiry of open tasks, and so grow the state. Captors of a small group can claim a fault, and cause only a notice.
- Until its node starts, a follower's directory can show less credit than before `loom migrate`. An edited `predecessor.epoch` or `open_tasks` may pass its check.
- A directory that stopped at an upgrade's last block exports the old model without a warning, and `invite` without `--source` accepts a retired key.
- After 36 of 126 nodes had left, four blocks merged only 3 to 5 of 9 updates. Two nodes lacked their history for over 60 epochs.
- `loom migrate` without `--members` pins the discovered addresses of public volunteers. It refuses a member that has stored empty blocks and then missed two migrations.
- The status can quote a local path after an error of a staged release. A request for a part can race with its pruning.
- With a one-way delay of 2.5 s, twelve blocks in a row were empty, as in release 0.4.0.
