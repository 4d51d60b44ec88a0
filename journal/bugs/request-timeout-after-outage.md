# A download waited for minutes after its replies arrived again

**Found by** a test of a node without deltas, which other group draws had shifted.

**Symptom.** After twelve epochs without chunks, the node needed another 114 s for its next delta.

**Causes.** Each timeout of a request doubled the next one, up to 64 times the first, and the last lost request was still awaited. A
server that had reached its limit for a voter ignored the requests that its own offer had invited. And the assembler kept waiting for a
manifest that the ledger had meanwhile stored.

**Fix.** After two timeouts, only a request whose fragments kept arriving lengthens the timeout. A server refuses two such requests per
window. A stored entry continues the assembly.

**Result.** Simulated. With the first change alone, outages of 300 to 700 s delay a download by under 60 s instead of 142 to 384 s. With all
three, one of ten nodes that lacks twelve deltas reaches the tip after 40 s on average and 50 s at worst, instead of 52 and 138 s (12 seeds).

**A fourth cause** showed after the next change of draws, as a wait of 85 s. A timeout is extended three times while fragments arrive from the
source, but those of any message counted. A parent in the exchange sends some in every epoch, so a lost request to it took four timeouts. Now
the source must have a partial message open, or have answered an earlier request. The mean fell from 41 to 21 s, and the worst from 87 to 33 s
(12 seeds, until the tip is within one epoch).

**Tests.** In `tests/overlay/test_resolver.py`, `test_download_resumes_soon_after_a_long_loss_of_replies` and the two after it.
