# Scheduled draws

**Problem.** Attackers could end an era in any epoch, so the forgery bound paid for a draw in every epoch: 1e-9 per group. Groups were
larger than the run's 0.4% needs. And all exchange paths changed at once at an unannounced era's start, which broke the traffic cap.

**Chosen.** A draw every 128 epochs, announced 16 or 32 epochs ahead. Its epoch, candidates and group count are fixed before the seed.
All figures below are calculated, unless they say otherwise.

| Draw | Attackers choose | Limit for all groups together | With `final_epoch` up to 1,024 |
|---|---|---|---|
| Scheduled: 3/4 of the bound over 391 draws | One of 16 seeds | 4.8e-7 | 1.8e-5 |
| Early: 1/4 over 50,000 epochs | Also the epoch, and one of 64 group counts | 2.0e-11 | 7.2e-10 |

## Variants that had to go

| Choice | Remedy |
|---|---|
| Departures after the seed is known changed the group count | A scheduled draw cuts by the frozen count. If that cut is not viable, or its exchange does not fit the cap, the result is an early draw, whose limit covers every count |
| Seats for the fastest declared candidates | Not built. Declarations are not frozen, and the spare nodes are under 3% |
| Founders that corrected their reachability caused early draws, so the first 128 epochs would have had fewer groups | Those draws repeat the genesis seed, and only record the new links. They need over 2% of the founders, since 4,000 nodes nearly always have one that changes |
| The seed of an upgrade's successor hashed the last block, which its leader could vary without limit. Founders that stayed away also shifted all later ids, and so the order | The seed hashes the beacon, and the first draw orders by key. Attackers still move the cuts and the epoch, so it has the early limit |

A bound that follows `mesh.final_epoch` is sound because the genesis fixes it: the planned epochs get three quarters, and an extension by
steering gets the rest. Paused epochs count, so a pause only makes later draws stricter.

## Group count and era length

A Monte Carlo with 30% churn an hour, speeds with sigma 0.5, 10% withholding nodes, and groups that run at the pace of the live honest
member one tenth beyond their threshold. `S` takes the learner's elasticities: 0.72 for groups (0.4 above 12), 0.85 for the pace (0.75 from 8 groups), and 12
epochs for a reset. It has no network. Cells are groups, threshold of size, and `S`; the chosen one is bold.

| Nodes, run | Fewer groups | | | More groups |
|---|---|---|---|---|
| 64, no end | **3: 10 of 21, 1.04** | 4: 10 of 16, 0.98 | 5: 9 of 13, 0.96 | 6: 9 of 11, 0.68 |
| 64, 1,000 epochs | 3: 10 of 21, 1.04 | **4: 9 of 16, 1.10** | 5: 8 of 13, 1.15 | 6: 8 of 11, 0.98 |
| 512, no end (13 chosen) | 12: 21 of 43, 2.71 | 14: 20 of 37, 2.65 | 16: 18 of 32, 2.71 | 20: 16 of 26, 2.60 |
| 512, 1,000 epochs | 12: 19 of 43, 2.89 | **16: 16 of 32, 2.98** | 18: 16 of 28, 2.81 | 22: 14 of 23, 2.98 |
| 4,000, no end | **64: 29 of 62, 5.06** | 80: 25 of 50, 5.26 | 96: 23 of 42, 5.05 | 128: 20 of 31, 4.45 |
| 4,000, 1,000 epochs | **64: 27 of 62, 5.33** | 80: 23 of 50, 5.64 | 96: 21 of 42, 5.56 | 128: 18 of 31, 5.29 |

I expected the group count to dominate. But a smaller group waits for a slower member, so the optimum is flat, and the gain comes from
the lower threshold at any count. The rule therefore keeps a margin: 99% of the groups must attest with 30% of the members absent, and 90 to
95% of up to eleven groups. Five groups of 64 nodes would gain 5%, but need a merge round, and attest only 95% of their updates.

Eras of 128 and 192 epochs differ by under 4%. With 256, 64 groups of 4,000 nodes attest 94% instead of 100%, and `S` falls by 6%. The
notice costs too: candidates are 35 or 51 epochs old when their era starts.

Simulated with the benchmarks' faults, from epoch 14 on. The first column sets the earlier group count, with a threshold one below the earlier one.

| Nodes, epochs | Earlier groups | Scheduled draws | Gain |
|---|---|---|---|
| 64, 48; two seeds | 3: 534 and 524 tokens/s | 4: 706 and 667 tokens/s | 30% |
| 256, 32; one seed | 6: 1,101 tokens/s | 10: 1,698 tokens/s | 54% |

That exceeds the calculation, since these eras are young, and a task suits at most the median member of a group.

## Early draws

A fifth of departed attesters used to end an era. Ordinary churn reaches that before the next scheduled draw, and the early draw would have
fewer groups. An era with a nonzero forgery probability therefore lasts until a third has left, unless a tenth of its groups are depleted.
Depleted groups alone cause at most two announced draws between scheduled ones, because a group's own members can deplete it.

Groups cut by declared speed, with a threshold above the hostile count, would gain 3% at 64 nodes. One further hostile key captures such
a group for certain, so they were not built.

## Independent check

Exact tails for 10 to 4,000 candidates, 15% of them hostile, stay within each draw's limit while no candidate has left. But the threshold
assumed that departures remove hostile candidates from the population in proportion. If honest newcomers replace honest candidates, they do not: the tail
exceeded the limit by up to 1.7 times with a fifth replaced, and 67 times with half. The threshold now allows for the whole registry's hostile share among the remaining candidates.

The bound no longer shrinks with a run. 64 nodes could not be captured before (11 of 22, with 10 hostile), and now are with 1.7e-6 per
seed if the run has up to 1,024 epochs (9 of 16, with 9 hostile).
