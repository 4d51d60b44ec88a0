# Newcomers that never caught up

**Found by** two independent testers on real processes, without any fault. All figures below are simulated, one seed each.

| Symptom | Cause | Fix |
|---|---|---|
| With a cap of 21.7 kB, the default for 271,000 parameters, a newcomer got no chunk in 150 epochs | The quotas of the exchange and of consensus claimed every window, and only urgent requests had one | While most windows lack room for one chunk, serving and repair have a quota of that size |
| A sole founder admitted none of four newcomers in 400 epochs | Only a node with a confirmed public address and a minority of public nodes gave downloads twice the chain's growth | So does every member of a registry of under four |
| Four founders admitted none of twelve newcomers in 300 epochs | A server opened more slots whenever downloads drew under a share of its uplink, also if its budget allowed no more. All downloads then advanced slower than the chain | The share is of what the budget allows |

These newcomers now register within 50, 50 and 250 epochs. The default caps of the stand-in and larger models never get the new quota.

A tester of these fixes found a fourth case: under the small cap, a newcomer behind a symmetric NAT stayed slower than the chain. Its only server accepted
14 requests per epoch from one peer and dropped the rest, and a delta has six parts. While a server has the new quota, each chunk that it sends to such a peer
pays for the next request. That catch-up takes under 100 epochs instead of about 200.

**Cost.** The quotas take room from failed views. Under the small cap, one window of a failed view exceeded it by 7%, which is a strict expected
failure. On real processes and saturated cores, a tester saw up to 35% in three of three runs, and none without the newcomer. A sole founder that admits 8 or
16 newcomers at once has a few long epochs, of up to 83 s, which exceed the cap as [other failed rounds](cap-campaign.md) do.

## A slow downlink

Request timeouts assumed a downlink as fast as the planned uplink. At a tenth of that, half of the bytes arrived twice, and a catch-up took 8 epochs instead
of 2. At 3%, it sometimes never ended. Doubling the timeouts after each late reply, up to eightfold, halved the time at 4% and 10%, but one of two seeds still
stayed behind at 3%. It would also let a hostile source lengthen the timeouts that expose withholding, so it was withdrawn.

The order of the replies separates the two cases. A node's own queue delays all sources in order, while a withholding source is overtaken. So each
valid reply restarts the timeouts of all downloads, until a request that is half a timeout younger has been answered (`overlay/reply_order.py`).
The exchange keeps its fixed timeouts.

| Downlink, of the planned uplink | Seconds until registered: before | Restart only | At least twice the latest interval between replies | At least twice the latest round trip, chosen | Chunks received per chunk needed: before, after |
|---|---|---|---|---|---|
| 10% | 179 | 60 | 60 | 60 | 1.50, 1.00 on four seeds |
| 3% | 1,109 and 1,099 | 718 | 209, 300 and 300 | 210 and 150 | 2.5, 1.05 and 1.02 |

With the interval, one gap of 0.8 s in a queue of 5 s cancelled all its requests, and up to 8% of the chunks still arrived twice at 10%.
**Cost:** when no honest source has
anything left to deliver, a hostile one can delay each of its open requests by up to eight further timeouts, if it delivers the one before late.

**Tests.** `tests/sync/test_starved_downloads.py`.
