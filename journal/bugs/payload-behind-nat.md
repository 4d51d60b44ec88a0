# The default payload left public nodes no room behind NAT

**Found by** the campaigns `home` and `home_long_tasks` (simulated).

**Cause.** The payload's bound assumed that all nodes share the control traffic. Where a quarter is public, those nodes also carry the
others' votes, lookups and keepalives. With tasks of 30 to 180 s, the busiest one had 55 to 76 kB in an ordinary epoch. The exchange closes
at 56 kB, so parts came late, and any slow epoch exceeded the cap of 81 kB.

**Fix.** From genesis version 4, an era of 16 or more nodes with at most half of them public gets half of that bound. Ordinary epochs then
take 40 to 60 kB. The worst window in kB, one run each:

| `home_long_tasks` seed | 7,932 bytes | 3,966 bytes |
|---|---|---|
| 200002 | 85 | 63; 83 after unrelated changes |
| 7001 | 135 | 83 |
| 8000 | 88 | 60 |
| 8001 | 82 | 71 |

**Cost.** Half the payload per epoch on the stand-in, and 16% less at 10M parameters. A configured `payload_bytes` is kept, and the 1.3B model's payload is below the new
bound.

**Open.** In seed 200002, churn stops seven of one group's 16 members, and two more are hostile, so it misses its threshold of six for six
epochs. No exchange can merge that update, and [no rule may redraw an era for one group](../frozen-draws.md). The waits for it double the
epoch, and a failed round on top of that upkeep exceeds the cap. A round whose prepare certificate forms just after the next view's votes
still costs eight vote phases: 108 kB in `home` seed 8001.

**Tests.** `tests/chain/test_planner.py` and `tests/testbed/simulator/test_campaign.py`.
