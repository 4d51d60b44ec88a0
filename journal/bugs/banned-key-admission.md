# `doctor` and `admit` accepted a banned key

**Found by** an independent tester of the operator's tools. `admit` wrote a useless ticket, and `doctor` said that the ticket admits the key.

**Cause.** Both checked only signatures, and a peer that `doctor` asked counted a banned account as joined.

**Fix.** `admit` checks the state of `--source`, and `doctor` that of the node's store. Peers report a banned key as neither joined nor admitted.
A node that was stopped before its ban still passes `doctor`, which asks peers only before a first start.

**Tests.** `tests/cli/test_banned_keys.py`.
