# A backlog of operations failed every leader's view

**Found by** a partition of 4,000 real processes: 40% were cut off for 84 s. The next six epochs took 114 to 332 s, four of them ended in default blocks, and the mesh did not recover.

**Cause.** A leader names an operation by its id once it has held it for long enough. Full relays had dropped the backlog, so that age proved nothing. The median node requested about the whole body two or three times, from
peers whose windows were full too. In the four epochs that ended in default blocks, at most 60% of the nodes voted in view 2, although its block needs no delta and its proposal had arrived. A default block includes nothing, so the next
leaders named the same backlog. Closed paths, which kept the delta from spreading, and refused timeouts were further loops.

**Fix.** A leader after a failed block, and the last leader, name no ids. Their outline contains the attendance and other urgent operations, as far as they fit. So does the template that follows such an epoch.

**Cost.** Joins and receipts wait for two more blocks. The smallest meshes, which promise prompt credit, keep their whole bodies. The second block after a failed one names the backlog again, and its first view can still fail.

**Test.** `tests/consensus/test_unspread_bodies.py`, in which half of the nodes get no named operation: the default block before, view 1 with the delta afterwards.
