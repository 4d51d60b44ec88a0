# A signal during the start was lost

**Found by** an independent tester, who saw a starting node ignore a SIGTERM.

**Cause.** The handler raises `KeyboardInterrupt` wherever the main thread is. Python discards an exception in a ctypes callback or a finalizer, and llvmlite runs such callbacks while the kernels load.

**Fix.** `sys.unraisablehook` recognizes the discarded exception, and a timer delivers the signal again after 50 ms. This covers every command and all three stop signals.

**Test.** `tests/cli/test_interruptions.py`.
