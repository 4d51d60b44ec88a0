# A hostile server used up the slow epochs that an honest one needed

**Found by** a developer, with the new test bed behaviour `request_slowdown`.

**Symptom.** One of two public nodes asked for [slow epochs](chain-outruns-downloads.md) all the time. Afterwards, the other one got only
an eighth of those that it asked for, so the chain could outrun its downloads again.

**Cause.** Each voter had one token bucket for all senders.

**Fix.** Each server has its own bucket, which refills only while it is one of the scarce servers.

**Bound.** Only [a scarce server](few-public-nodes-outrun.md) is heard. Each such identity can slow 64 epochs plus
those of one snapshot, and then an eighth of all. A slow epoch lasts four deltas on the planned uplink or 1 s, and at most 1.75 usual epochs.

**Cost.** Servers that ask at different times can each slow an eighth of the epochs.

**Test.** `tests/sync/test_hostile_slowdown.py`.
