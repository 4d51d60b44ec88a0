# The warning about a second process never ended

**Found by** an independent tester of the guards.

**Symptom.** It remained 150 s after the second process had stopped.

**Cause.** The count of RESYNC datagrams never fell.

**Fix.** The warning ends 120 s after the latest one, and the count restarts after ten minutes without any.

**Cost.** None.

**Test.** `test_report_of_a_second_process_ends_after_it_has_stopped` in `tests/network/test_connectivity.py`.
