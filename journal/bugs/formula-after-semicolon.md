# A name could put a formula into the credit table

**Found by** an independent tester of the clients.

**Symptom.** `ada;=1+1;x` gave a formula cell where CSV is split at semicolons.

**Cause.** Only the start of a name was neutralized.

**Fix.** An apostrophe also precedes a formula after a semicolon.

**Cost.** Such names differ by that character.

**Tests.** `test_credit_table_has_no_formula_after_a_semicolon` in `tests/cli/test_outsider_commands.py`.
