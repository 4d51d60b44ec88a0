# Repeated votes filled the windows of failing epochs

**Found by** a developer, who split the windows over the cap by message kind and by the call that sent it (simulated).

**Cause.** Only the third retry of a vote asked for an acknowledgement, and a voter went on until eight aggregators had answered. Each
aggregator thus received each vote about twice. A public node among 24 on home links received 8 to 12 kB of prepare votes in one pause,
and 28 kB in three failed rounds.

**Fix.** An aggregator acknowledges what it holds once the certificate is overdue, and every retry at once. With two acknowledgements, a
voter adds only one aggregator per two retries, and with four in a later view, one per six. While later rounds run, nodes repeat their
status less often and do not poll.

A phase that lacks one vote for 120 s now costs the busiest of 24, 64 and 256 nodes 3.8, 13 and 27 kB, from 6.4, 21 and 48 (votes alone,
mean of four seeds). Two pauses of real processes behind NAT showed no gain in the literal window: 1.98 and 1.97% of the model before, and
2.03 and 2.07% after, with P5 kept in all four runs.

**Cost.** Aggregators that acknowledge and then withhold the certificate delay it longer, if they are the first four. A node reports
`is_caught_up` false in a long later round.

**Rejected.** Closing the exchange at 50 instead of 56 kB lowered no worst window, and merged fewer updates. Neither did deferring later
epochs from 30% of the cap, or one connection attempt instead of three per silent neighbor: the limit on retries already bounds those.

**Test.** `tests/overlay/test_aggregation.py`, and the failed rounds of `tests/consensus/test_traffic_cap.py`.
