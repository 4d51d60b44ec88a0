# Transfers by offer and request

**Problem.** Each node needs four to six parts of 2 to 5 kB per epoch, each of which takes 1 to 3 s on the link. With a
tenth of the sources silent, a third of the nodes miss one, which is more than a quorum can spare. So repair is on the
usual path, and it must cost neither a timeout nor a second copy.

**Designs considered, not built.** Push with a pull after a timeout puts the timeout on the usual path. Pushing two
copies halves the payload. Sticky subscriptions learn to avoid silent peers, but need a timeout that depends on the
training time of another group.

**Built.** A holder offers a part when its uplink is about to idle: to its primary receivers, then to two ranks of
backups. All figures are simulated: 64 nodes, 15.6 kbit/s, 24 epochs, two seeds. "Ratio" is the mean epoch over sent
bytes / uplink. The attack is 10% that offer but never deliver, attest, vote or propose, with 30% churn an hour.

| Change | Fault-free ratio | Attack ratio | Notes |
|---|---|---|---|
| First version, 24 kB payload | 1.23 | 1.41 | Worst window 84 kB without faults. An early finisher accepted four backup requests and queued them for 13 s. |
| Decline a request when the queue exceeds 3 hops, and offer again later (22 kB) | 1.13 | 1.27 | The largest single gain. |
| No budget checks at all (22 kB) | 1.14 | 1.25 | Worst window 102 kB: with two epochs in flight, both can fall in one window. The checks cost almost nothing. |
| Datagrams of 700 / 1,000 / 1,280 B | 14.1 / 14.0 / 14.5 s | | Fewer headers against a longer wait for each vote. |
| Start deadlines only once the previous epoch is final (28 kB) | 1.13 | 1.30 | Merged updates under attack rose from 94% to 100%. Parts held back by the budget had been counted as late. |
| Queue limit 4.5 hops instead of 3 | | 1.39 against 1.37 | No gain. |
| 2 or 4 ranks instead of 3 | | 1.37, 1.35 against 1.37 | Within noise. |
| Offer 1 or 2.5 hops before idle instead of 1.5 | | 1.33, 1.38 against 1.37 | Set to 1.25. |
| `pipeline_depth = 1`, 2 s of training | 1.45 | 1.66 | 19.1 s against 15.3 s. I had expected twice the time. |

**Payload against the cap.** The planner first allowed a node 2.4 times its received payload. Runs with uneven links
(log-normal, sigma 0.5) then exceeded the cap by 1 to 6% even at 2.7: after sending stops, an aggregator still receives
up to 8 kB of votes. With a factor of 3.0, transfers stopping at 76 to 88% of the cap and all sending at 90%, 2 of
17,000 windows of a real 128-node run still reached 83 and 84 kB. The values are now 3.15, 70 to 83% and 86%. That costs
5% of the payload and, simulated, about 5% of the epoch time under attack.

**Left.** With those uneven links and a quarter outbound-only, the ratio is 1.9. Fast nodes could carry more, but the
cap limits each to about one and a half shares.
