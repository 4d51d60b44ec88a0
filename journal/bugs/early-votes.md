# Votes that came early were repeated until the windows were full

**Found by** the `home_long_tasks` campaign. In seed 200004, votes and their acknowledgements took up to 70 kB of a public node's
window, and over 20 kB in epochs that ended in view 0.

**Cause.** With tasks of minutes, honest nodes vote tens of seconds apart, but retries and view timers followed the links' seconds.

- Each voter delayed its commit vote to its own estimate of the epoch time, even once the chain had a pace.
- An aggregator with one early vote repeated its report to eight others, each of which acknowledged it.
- The measured spread of the votes was 2 to 3 s, less than it takes to reopen the paths through NAT.

**Fix.** All voters use the chain's pace once it exists; no node's evidence assumes a longer one. An aggregator repeats a report
once it has voted, holds a third of the range, or has waited one epoch. The spread is at least an eighth of the task or epoch.

The worst window of that seed fell from 176 to 127 kB with the spread and a first version of the common pace, and its merged share
rose from 74% to over 90% (simulated, one run each).

**Cost.** With long tasks, each silent leader delays its block by an eighth of a task more.

**Tests.** `test_one_early_voter_causes_no_repeated_reports_within_an_epoch`, `test_spread_grows_with_long_tasks` and
`tests/consensus/test_pacing.py`.
