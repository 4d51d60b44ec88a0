# The node core is wiring, and one monitor defines a stall

**Problem.** `node/core.py` had 822 lines and the most commits of any source file, 38 of 321. It routed 29 effect cases and 19 message
cases, tested admission eight times, and combined three objects to decide whether the node may sign. Ten modules decided that
finalization was late, after 1.25 to 12 usual epochs, and seven files had their own backoff formula. A redesign of the overlay would
have touched all of them.

## Layout

The docstring of each file in `node/` says what it decides. The core has about 120 lines, and no file that came from it
has over 200. Together they have about 1,400, so the split costs 570 lines of imports, constructors and signatures.

| Choice | Alternative | Why |
|---|---|---|
| Components share one `Services` object | Pass each its dependencies | The lifecycle needs 14. The cost is that any component can reach any state machine |
| A route has several receivers, each with a sender class | One class and one handler per message | Polls, certificates, chain comparisons and refusals give different senders different rights. Their handlers would have hidden those tests again |
| The sender looks up the throttled account in the same table | A function beside the messages | A new message could be routed, and forgotten there. A test now fails for a message without a route |
| Components subscribe to effect types | One `match` in the core | A new effect changes only its emitter and its subscriber |
| `Lifecycle` calls the state machines in a written order | One interface, and a loop over the components | The order decides which message is queued first, and the calls have different arguments. A loop would hide both |

**Seams for the next overlay.** In `node/`, only `network_upkeep.py` and `traffic_window.py` set windows, quotas and neighbors.
`effect_runner.py` charges outbound messages, `message_router.py` throttles inbound ones, and `routes.py` has a row per message for a
byte table to extend. The state machines of `sync/`, `exchange/` and `overlay/` still read the budget themselves.

**Check (simulated).** Equal `trace_digest` values, on the random families `consensus`, `recovery`, `staggered`, `outage`, `mixed`,
`long_tasks` and ordinary events. They cover 4 to 128 nodes, NAT, attackers, partitions, lost and full disks, and churn.

| Move | Equal traces |
|---|---|
| The split, against 0.3.0 | 35 of 35 |
| One backoff formula, and one clock for the tip | 21 of 21 |

A wrong guess: that a search for `core._` finds every test that reads the core's internals. One named a method in a string. Routes and
subscriptions can also bind a method when the node is created, so a test that patches the class later would silently patch nothing.

## Retries

`Backoff` holds the one formula, and each caller declares its growth and its ceiling. It is not a timer object, as TigerBeetle's
`Timeout` is: the transport polls deadlines, and the resolver and the paths use their attempt counts for other decisions.
The delays did not change. The survey of losses in `api/monitor.py` still doubles its own delay.

## Progress

`E` is a usual epoch, and `h` a message delay.

| Decision | Before | Now |
|---|---|---|
| Poll, introduce, believe claims, serve only voters | 2 E, on three clocks | Overdue: 2 E |
| A round of views is stale | Its deadline plus 2 E | Its deadline plus the overdue time |
| More confirmations for a base; the status names a cause; paths close | 2.5 E; 3 E; 2 E + 60 s | Overdue, plus a grace that keeps each value |
| The handover ignores silent peers | 4 E + 64 h | Paused: 5 E + 128 h |
| A leaver stops waiting for its removal; for its credit | 5 E + 128 h; 5 E + 32 h | The same time since its tip advanced |
| History is repaired without blocks | The traffic window was extended | Paused |
| A member's downloads do not back off | The traffic window was extended | Paused or behind |
| The traffic window is renewed | 12 E, or a timeout and three nominal epochs | Unchanged |
| First request for lost consensus messages | 1.25 E | Unchanged; it is a retry interval |

The pause took the longest of the leavers' thresholds, because giving up early can lose data and giving up late costs only time.

Three graces remain on purpose; none of their alternatives was measured. At 2 E, an epoch with one failed view would make every node
poll up to twelve peers instead of three. At the pause, a mesh with epochs of 15 minutes would explain a stall after 75 minutes instead
of 45, and search for new paths after 75 instead of 31 (calculated). The renewal must match what P5 funds, and belongs to the budget.

**Cost (simulated).** Of 548 tests of consensus, catch-up and membership, one changed its outcome. With four nodes and a cap of 22 kB,
a newcomer's extra query changed the run, and its failed views gave seven overruns of up to 29%, where the worst window had been 99% of
the cap. Reverting any one of the three changes to `sync/service.py` did not restore it. Seven other seeds kept their worst windows.
After an unrelated change of the messages, all eight gave the same result under both rules, without an overrun. That scenario still has
no slack.
