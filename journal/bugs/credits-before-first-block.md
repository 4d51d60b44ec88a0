# `loom credits` omitted the credit that a migration granted

**Found by** an independent tester of the clients, in the code.

**Cause.** Until a successor has a block, commands open the old run of a directory. Its totals lack what the migration settled.

**Fix.** Unless an option names an epoch or a run, `loom credits` reads the successor.

**Test.** `tests/cli/test_successor_credit.py`.
