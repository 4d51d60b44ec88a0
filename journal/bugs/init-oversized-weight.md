# `loom init` accepted a weight that stops every node

**Found by** an independent tester of the clients.

**Symptom.** `init` accepted initial weights with a magnitude above 1,023, and every node then exited.

**Cause.** Only the encoding of the first checkpoint checked that bound.

**Fix.** Loading the initial weights checks it.

**Test.** `tests/cli/test_initial_weights.py`.
