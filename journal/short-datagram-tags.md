# Fewer control bytes in a healthy epoch

**Problem.** Payload was 67% of the bytes of 64 real nodes, against a goal of 70%. No message type stood out: a node sends
about 70 short datagrams per epoch, and 53 bytes of each were headers.

Simulated under attack and churn with `payload_share = 1`, 20 epochs. The mesh of 32 has two groups.

| Variant | Seeds | Mean epoch, 64 / 32 nodes | Payload share, 64 / 32 nodes |
|---|---|---|---|
| 16-byte tag (AES-SIV) | 4 | 15.7 / 17.3 s | 69.5 / 70.6% |
| 8-byte tag (AES-CCM-8, chosen) | 4 | 15.1 / 16.5 s | 71.1 / 73.0% |
| The same | 8 | 15.4 / 15.9 s | 71.2 / 73.2% |
| One backup offer instead of two | 8 | 15.2 / 15.9 s | 72.0 / 73.3% |
| One announcement of proposals and prepare certificates | 8 | 15.4 / 16.3 s | 71.6 / 72.9% |
| Both | 8 | 15.3 / 15.7 s | 72.0 / 73.8% |
| Requests declined beyond a backlog of 2 hops instead of 3 | 8 | 15.4 / 16.1 s | 71.0 / 73.2% |
| Beyond 7 hops | 4 | 16.3 / 18.5 s | 71.9 / 72.9% |

Less redundancy looked free on even links. With `uplink_sigma = 0.5` and a quarter of the nodes outbound-only, "Both"
lengthened the mean epoch from 22.7 / 22.6 s to 24.9 / 27.5 s (4 seeds), so I kept the backups.

With the short tag, one run of `scenarios/attack.toml` on 64 real nodes at the true link rate had 70.3% payload and a
median epoch of 15.0 s, 1.10 times its roofline. The earlier run had 67% and 16.4 s, on older code and other machines.

**The price.** A forged datagram passes with probability 2^-64 instead of 2^-128, and CCM needs a nonce. A repeated nonce
reveals only public data. GCM would also reveal its authentication key. A [synthetic IV](bugs/memory-snapshots.md#a-clock-that-stands-still) has since replaced CCM.
