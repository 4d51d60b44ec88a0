# The only public node missed the last block of an upgrade

**Found by** an independent tester, on real processes.

**Symptom.** It restarted one epoch before the end and stayed there. The other founders, all behind NAT, had no relay, so the successor never started.

**Cause.** A stalled node asked only public peers for the records of the end, from a new socket, which no NAT admits.

**Fix.** It also asks the latest senders of any datagram, through its own socket. A request has 33 bytes, and each round asks three peers, so forged senders amplify nothing.
At most 16 senders join the up to 64 public contacts.

**Cost.** The stalled node needs this fix, so the only public node of a run of 0.4.0 still follows with `loom migrate --genesis` in this case.

**Test.** `tests/node/test_upgrade_proofs.py`, whose public node knows its peers only as senders.
