# Tasks of a few seconds stay too small

**Symptom.** With equal machines, epochs of 3.4 s and a first guess of 0.7 s, a group trains 764 of 1,000 tokens/s after 55 epochs (simulated). The
test expects 850. Without the bound on declarations in [exchange-overlap.md](../exchange-overlap.md), it trains 802.

**Likely cause.** In an earlier failure of this test, the delay of the attestation alone counted as lateness. Each report shrinks the task by 8%, which
takes 40 epochs to undo. This run was not traced.

**Test.** `test_tasks_fill_the_epochs_without_lengthening_them[0.7]` in `tests/testbed/simulator/test_timeline.py` is an expected failure.
