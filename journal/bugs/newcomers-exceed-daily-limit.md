# Newcomers' downloads exceeded `mesh.daily_traffic_bytes`

**Found by** an independent tester, with one public founder and four newcomers on real processes.

**Symptom.** The founder's traffic was 1.5 to 1.8 times the limit while newcomers waited.

**Cause.** The limit only paced the epochs, for a node that serves no download. A server gave downloads all that the cap left.

**Fix.** Under a daily limit, a server keeps a token bucket over all of its traffic, and unregistered peers get weights only while that is not in debt.
Entries are exempt, and so is twice the chain's growth, since a download must outrun the chain even where the node's roles use up the limit.

The tester's script now measures 1.04 times the limit over 160 s, which includes the bucket's saved bytes (real, one run).

**Cost.** A join from a sole founder took 94 s instead of 65 (simulated).

**Test.** `tests/sync/test_daily_limit.py`.
