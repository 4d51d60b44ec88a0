# A crash could reset the day's traffic count

Found by an independent tester of the volunteers' tools, from the code. A node could then use `--daily-traffic` twice.

**Cause.** `traffic.json` was truncated and rewritten, and an unreadable file counted as zero.

**Fix.** It is replaced atomically. A damaged file of the same day pauses the node. Cost: about 100 synced writes a day
on the event loop.

**Test.** `test_damaged_count_does_not_renew_the_daily_limit` in `tests/node/test_participation.py`.
