# A node that an upgrade deregisters loses its open credit

**Found by** an independent tester's record of clients' requests, once: two tasks.

**Cause.** A node of 0.2.0 exits at the upgrade, so it cannot claim its last tasks. They belong to protocol 1, whose commitments cover no key,
so it has no proof once their periods expire, 20 to 35 epochs later. Every crash or departure under protocol 1 has this effect.

**Open.** Installing 0.3.0 on every node before the upgrade avoids it. No fix was tried.

| Option | Assessment |
|---|---|
| Change the commitments or periods of protocol 1 | Release 0.2.0 must compute the same states |
| Credit those tasks unproven in the first block of protocol 2 | Credits [tasks that were never run](migration-open-credit.md) |
| Keep each such period with its attested key until its members return | Would be exact if the group has a receipt. It needs new state and a new proof |

**Test.** `test_node_that_an_upgrade_deregisters_proves_its_last_tasks_after_their_periods` in `tests/chain/test_archived_credit.py` is a
strict expected failure.
