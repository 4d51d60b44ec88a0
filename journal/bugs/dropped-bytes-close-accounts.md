# Dropped bytes closed a node's accounts

**Found by** an independent tester of the guards.

**Symptom.** 200 kB/s from one unadmitted key, or copies of one captured datagram, cut the merged epochs in 70 s from about
30 to 1.

**Cause.** The window counted every authenticated datagram, and the meter excluded only those above one peer's quota. The
smaller quota of all unregistered keys and the replay check dropped bytes without excluding them.

**Fix.** The endpoint excludes each datagram that it refuses, discards or cannot parse, and keepalives above an honest
peer's rate. It excludes the real size: the meter had excluded the size that a first fragment claimed. Duplicates that the
node's own NACKs can have caused still count.

The same senders could drain accounts through replies. A dropped fragment now gets no REPORT, replays whose numbers do not
rise get 8 replies per window in all, and invalid credentials get 16 refusals per epoch.

**Cost.** Datagrams that the network duplicates no longer count towards the budget.

**Test.** `test_dropped_bytes_close_no_account` in `tests/network/test_invalid_traffic.py`.
