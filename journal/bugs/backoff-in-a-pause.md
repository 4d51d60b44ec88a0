# A voter that a paused mesh needed asked for its deltas every two minutes

**Found by** a rerun of the [bare quorum](../default-block.md#a-bare-quorum) at 16 simulated nodes with two withholding public nodes.

**Symptom.** Two of eight seeds finalized nothing for 600 s. A voter behind a symmetric NAT lacked one delta for over 400 s.

**Cause.** Only a new block reset the backoff of its queries, which had reached 130 s. Each round could go to dead or hostile nodes.

**Fix.** In a pause, a registered node resets that backoff every two usual epochs.

**Result.** Neither seed stalls now, but changes to serving had already achieved that. Their epochs still take 100 to 130 s.

**Cost.** A few more queries in a pause.

**Test.** `tests/sync/test_bare_quorum.py`.
