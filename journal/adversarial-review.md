# Adversarial review

A model that had written none of the protocol listed each role's choices from the source, and ran the promising
ones in the simulator or on a scripted chain. Figures are simulated unless marked as calculated.
"Home links" means that hostile nodes are 10% of the registry, but about 36% of the public nodes.

No attack forked the chain, merged a forged update or got an honest node banned. Almost every finding has one of three
causes: a fixed limit that attackers can fill first, a majority taken among public nodes, or a draw that is reused.

## Choices

| Role | Choice | Influence, and what bounds it |
|---|---|---|
| Leader | Withhold its beacon value | One more seed for each draw. The candidates are 16 blocks older |
| | Select and order operations | Delays them by a block, and counts one miss for up to a third of the nodes. Can give a colluder the next free node id |
| | Fill the body with invalid operations | Limits per kind: about 700 signature checks |
| | Omit slices | Refused in view 0. An empty delta is refused in the whole first round. Three leaders in a row reset a group's residual |
| | Pick among attested versions of a merge | All replay. Versions have 15 bits, but the block also holds the manifest's full hash, so a collision costs one view |
| | Sign two blocks or templates, send them to few nodes, or withhold the body | One view or round; a ban if a node sees both. The task id separates siblings |
| | Propose for a later view early | Shortens the wait for view 0: 5% more time, 98% merged |
| Aggregator | Drop votes, delay a certificate | Retries through other sets; traffic |
| | Omit heartbeats, submit a bare quorum first | One miss. Any other aggregate cancels it, and aggregators change every epoch |
| Collector of results | Withhold or split an attestation | A timeout. A role's eight collectors last an era, and all are hostile for 0.07% of the roles on home links (calculated) |
| Collector of claims | Drop claims, credit colluders | Five attempts with two collectors each. One member that computed can credit all |
| Collector of departures | Drop them | The leaver repeats them, to other collectors |
| Relay | Withhold, delay or corrupt chunks | Verified on arrival; backups replace it |
| | Drop registrations, or use up other relays' quotas | Some go straight to the leaders |
| Directory node | Deny lookups | Its position follows from a key that it chose. It cannot stop paths that the target opens |
| Merger | Sign any subset of the inputs | A threshold includes an honest signer, so every attested version replays |
| Group member | Sign a false result | Banned. Commitments have 64 bits, but only audits compare them, after a group was captured |
| | Leave, return, change its profile | Attesters are fixed. Counts towards the fifth that ends an era |
| | Declare a rate, class or speed | Rates count up to 1.5; the payload shrinks by up to a quarter; the task follows the 17th percentile instead of the 25th (calculated) |
| | Answer polls falsely | A node that hears only attackers wastes a task |
| Auditor | Stall, approve, accuse | Finalization never waits. A jury has the forgery threshold. A refuted accuser is banned |
| Newcomer | Time its Join | Selects among free node ids, and gets one salt per block for its rank as a replica. Every other draw has a later seed |
| | Register another's transport key | Spends one invitation to block one key |
| Server of old data | Send a forged block or state | At most eight times the known state is downloaded; the source is then excluded |
| | Sign a false history with departed keys | Needs over a third of the trusted registry |
| | Pass a custody check, then delete | Counted as withholding in the loss bound |
| Key holder | Admit, remove, steer | Trusted |

## Findings

Most of their tests are in `tests/testbed/adversaries/test_scripted_attacks.py`
and `tests/chain/test_hostile_declarations.py`.

| Attack | Effect | Fix |
|---|---|---|
| Two keys that sum to zero vote on an unused topic | Their honest aggregate failed verification. With 44 nodes, each of 13 public ones ignored 7 to 11 others for good | The aggregate is valid |
| Heartbeat aggregators lasted 32 epochs | Four hostile nodes of 400 got ten live ones evicted in 30 epochs | Drawn per epoch |
| Keep the honest heartbeats below a quorum | Honest leaders evicted 6 of 30 nodes | Any heartbeats cancel misses |
| Colluders' late heartbeats take all three slots | The block counted no miss, so dead nodes stayed | One slot is kept for counting |
| 256 senders of one invalid operation | Every honest body was empty | Only the limit per sender remains; it now covers departures |
| Prompt polls, and claim a far later epoch | Nodes started no traffic window: 19% merged, 3.5 times the time | Claims count only after a downloaded entry, or in a stall |
| Declare classes of the second address family | The plan for 4,000 nodes became one group with 128 bytes | They do not count in the relay factor |
| One query per epoch holds a download slot | One node of 16 kept a newcomer out for over 120 epochs | Unused slots serve the next download |
| One invitation signs many transport keys | Each got its own quotas | Two keys per credential |
| A later view's leader publishes its body first | The honest leader proposed that body | It counts only once the first is overdue |
| An empty block in views 1 to 3 | Reset every residual, about every 65 epochs (calculated) | Voters refuse it |
| Joins that expire before their block | Took room in bodies without being consumed | Old registrations are dropped |
| Use up the relays' quotas | No Join arrived, and at most 16 returning nodes per epoch | The direct share grows with the cap |
| Send two Joins first to every relay and leader | On the stand-in, no other Join arrived | Relays draw among the previous epoch's excess, and leaders shuffle the senders |
| Poll with 48 unknown keys per epoch | Ticket holders got no replies, which they need to join | They no longer share that limit |
| Time Joins to get the reused node ids of one segment's replicas | Colluders could become its only holders (calculated) | The rank has a salt from the beacon |
| Declare readiness for an adoption falsely | It activated with 57% honest holders, who cannot finalize it (calculated) | It takes 85%, like an upgrade |
| Keep asking for old blocks | Those requests preceded all repair of replicas (from the source) | They alternate |
| Query large snapshot chunks | 25 ms of the event loop per 100 bytes (measured) | Queries compress nothing |

A first fix for the polls only kept prompted replies a minority of the three claims. It passed with one attacker and failed
on home links, where random peers are hostile often enough. The second fix caused a deadlock: only believed claims fund
downloads, so a node with a spent traffic window never fetched the entry that would confirm them. Claims now also count
during a stall, and the attack still merges 100% on two seeds.

## Attacks without much effect

40 nodes on home links, four groups, two gossip rounds, 50 epochs, one seed. None broke a promise.

| Attack | Seconds | Merged updates of 188 | Least honest credit |
|---|---|---|---|
| None | 431 | 188 | 43 |
| Random profiles, departures and returns in every epoch | 500 | 188 | 27 |
| Two templates | 467 | 188 | 43 |
| Mergers sign every digest, relays serve half of their peers | 489 | 188 | 43 |
| Collectors drop claims | 423 | 188 | 37 |
| Early empty proposals for views 1 to 3 | 451 | 184 | 43 |

## Remaining bounds

[Guarantees](../docs/guarantees.md) has those that users must know. All of these are calculated.

- Attackers decide an epoch's attendance if they lead or hold all four roots, about 13% of the epochs. An
  eviction takes twelve such epochs, or four and six witnesses.
- On the stand-in, padded attendances and departures can take most of a body.
- Each account can draw four downloads ahead of newcomers, once per 2.7 epochs per node.
- All eight nodes of the broadcast core are hostile in 0.07% of the eras on home links. Their epochs then need view 6.
- 400 invalid aggregates cost a leader of 4,000 nodes about 5 s.

## Models

`tests/models/` searches every state of small instances. The agreement model finds a fork for each of six planted bugs, and
when departures leave over a third hostile. The availability model finds too few holders for each of three. They model the
rules, not the code; `tests/consensus/test_voting_rules.py` ties the code to the rules.

## Checking the regression tests

The fix of each known wrong answer was removed from a copy of the source, and its test was run. One test still passed: a
diverged learner stays equal on both processor backends without saturation, because both wrap around in the same way.
A test of the saturated values now covers that. No test covered a mirror outage of a whole mesh, so one was added.
