# The voter and the pacemaker

## Problem

`consensus/hotstuff.py` had 573 lines, in which the safety rules, the view deadlines and the handling of messages shared 25 fields. No test
constructed it alone, so each test of a voting rule ran a simulated mesh. The next overlay changes the deadlines and the messages, and must not touch the rules.

## Options

| Option | Result |
|---|---|
| Script the whole instance with messages | Not built. It needs a broadcast, aggregation trees and a chain state, all of which the next overlay replaces |
| Let the voter know the open view | Not built. A timer would then take part in the safety argument. The caller only chooses among the votes that the log permits |
| A voter that only writes the log, a pacemaker that only opens views, and a table of proposals | Chosen. The voter has about 80 lines, and its eleven scripts need no mesh |

## Check

21 simulated runs of four campaign families, with attackers, crashes and outages, have the same trace digests as release 0.3.0.

The first attempt changed 20 of them. It signed a template after the sync instead of before, which moved 0.32 ms of modelled processor time.
Four runs then differed even in their number of events. So a seeded test that passes narrowly can flip with any change of the order of work.

## Seeds do not survive a new genesis format

Every draw follows from the run id, which hashes the genesis. Version 5 therefore redrew all seeded tests, and about twenty of 3,000 changed their outcome.

| Option | Result |
|---|---|
| Give the simulator the run ids of version 4 | Rejected: the test bed would depend on a frozen planner, and the next change of the plan ends it anyway |
| Choose new seeds that pass | Rejected: it hides failures |
| Keep every seed. Make a precondition hold by construction, fix the product, or mark the open bug | Chosen. An expected failure that now passes keeps running without its mark, and a further seed shows the bug |

Passing by new draws is no fix, and failing by them no regression. `uneven-links-with-joiners.toml` exceeds the cap on 4 of 28 new seeds with
release 0.3.0, and on 6 of 28 with protocol 3 (simulated). That sample cannot show a difference.
