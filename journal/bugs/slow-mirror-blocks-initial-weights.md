# A slow data mirror delayed a node's initial weights

**Found by** an independent tester. A node of an imported model waited for its first mirror at 12 kB/s, although the second was fast.

**Cause.** Only the whole file has a hash, so the node used one mirror until that failed.

**Fix.** Each mirror still has its own partial file, but the next range comes from the one that is expected to finish first. Ranges start at 64 KiB, and double
while they take under 2 s.

**Cost.** At least 64 KiB from every mirror. A mirror that becomes slow still finishes its current range of up to 16 MiB.

**Tests.** `test_slow_first_mirror_does_not_delay_the_initial_weights` in `tests/learning/data/test_shards.py`.
