# A node that an upgrade deregistered lost its open credit

**Found by** an independent tester's record of clients' requests, once: two tasks.

**Cause.** A node of 0.2.0 exits at the upgrade, so it cannot claim its last tasks. They belong to protocol 1, whose commitments cover no key,
so it had no proof once their periods expired, 20 to 35 epochs later. Its store does keep the change hash of every task in an open period.

| Option | Assessment |
|---|---|
| Change the commitments or periods of protocol 1 | Release 0.2.0 must compute the same states |
| Credit those tasks unproven in the first block of protocol 2 | Credits [tasks that were never run](migration-open-credit.md) |
| Open a commitment of protocol 1 | Publishes the change hash, which any member could then claim |
| **Use the attested key of each such period as its commitment** | Chosen. It needs no new field, operation or message |

**Fix.** From the first block of protocol 2, `merged_results` has an entry for the last task of each period of protocol 1. Its commitment is empty
until the period's first receipt, and then covers the attested key. A `ResultProof` or `LateProof` under the period's secret opens it, also after
the end of the run or a migration. That secret needs every result of the period, so the upgrade closes the open periods, and each remaining task of
protocol 1 gets its own. A run that starts under protocol 2 has no such entry.

**Cost (calculated).** Up to `pipeline_depth + 2` more periods per group, once, each with its claims and a receipt.

**Result.** On seven real processes, a node of 0.2.0 ran 40 tasks and returned upgraded over 50 epochs later. It had credit 37 without the fix, and 40 with it.
With 36 simulated nodes in three groups and periods of three epochs, a node that stopped at the upgrade had 13 for 17 tasks without it, and 17 with it.

A tester of the fix found in a chain test that a keyed period hid an earlier one without a receipt from the archive, although a later result of
protocol 2 could prove it. The archive now takes the nearest later result that covers a task.

**Open.** These tasks of protocol 1 still have no proof:

- those of a period that expired before the upgrade, because the states of protocol 1 are fixed;
- those of a period that gets no receipt, or that the node ran only in part, because no attested key covers just its results. A group that falls
  below its threshold has no receipt: in a simulated group of seven with a threshold of seven, all had 12 for 17 merged tasks, as before the fix;
- those of a key that `steer remove` bans before it returns, because it gets no chain and so does not know its periods.

**Tests.** `tests/chain/test_upgrade_credit.py` and `tests/membership/test_late_credit.py`. The period without a receipt is a strict expected
failure, `test_node_that_an_upgrade_deregisters_proves_its_last_tasks_after_their_periods` in `tests/chain/test_open_credit.py`.

Since protocol 3, [an upgrade ends the run](../one-live-protocol.md) and deregisters nobody, so this mechanism and its tests are gone.
Its commitments stay provable in a successor.
