# `watch --tensorboard` hung on a full disk

Found by an independent tester of the clients. It printed nothing more and survived SIGTERM.

**Cause.** A failed write ended the library's writer thread, and its queue filled.

**Fix.** Events are written synchronously, so the command exits with 2 and names the error.

**Test.** `test_watch_reports_a_full_disk` in `tests/api/test_monitor.py`.
