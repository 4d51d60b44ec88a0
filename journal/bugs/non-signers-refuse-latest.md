# Members that signed no certificate refused `latest`

**Found by** an [independent tester](../checks-of-protocol-4.md) on 40 real nodes that `daily_traffic_bytes` paced. Release 0.4.0 has it too.

**Symptom.** 13 or 14 healthy members at the tip reported `is_caught_up = false` for up to 11 epochs in a row, and answered 503 for `latest`.

**Cause.** Only the signers of a certificate get an observation without a poll. The others extend their latest one by the chain's pace, and poll when
the evidence for their base expires, after up to 16 epochs. [`is_tip_current`](stale-latest.md) did not extend it, and accepted it for four. Below 40 nodes, the polls of witnesses hid the gap.

**Fix.** No message changes. Both now use the extended observation: the earliest time at which the mesh can have finalized the tip. It must lie within the last four usual epochs, as before.
A base expires at most 2.7 usual epochs after that time, so the existing poll renews the evidence before the status needs it. A frozen tip extends nothing.

| Simulated, 24 epochs, one seed each | Samples at the tip that were not current | Nodes with such a sample | Polls and replies per node and epoch |
|---|---|---|---|
| 40 paced nodes | 14.5% → 0 | 17 → 0 | 2.2 bytes, unchanged |
| The same on home links | 13.6% → 0 | 21 → 0 | 3.0 bytes, unchanged |
| 48 unpaced nodes on home links | 0.7% → 0 | 11 → 0 | 51 bytes, unchanged |

The tester's script then passed on 40 real nodes (one run, which also had later changes of the exchange).

**Not built.** A poll of three peers every two epochs would cost each non-signer up to 180 bytes an epoch (calculated). Accepting only an unexpired base would refuse `latest` during each poll.

**Test.** `test_node_that_signs_no_certificate_is_current_until_it_is_cut_off` in `tests/sync/test_tip_evidence.py`.
