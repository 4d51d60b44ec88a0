# A changed floating-point mode went unnoticed

**Found by** the developers' review of [defined results](../defined-results.md). A library that sets flush-to-zero after the self-test changes
results, and a signed wrong result bans the key.

**Fix.** The mode belongs to a thread. Each job, and each block of the threaded backend, checks subnormal numbers and rounding before and
after it runs. A failure stops the node before the result is used.

**Cost.** A few scalar operations per job. Threads inside a numerical library are not checked.

**Test.** `tests/exact/test_float_mode.py` sets four modes.
