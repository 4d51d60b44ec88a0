# A download waited for minutes after its replies arrived again

**Found by** a test of a node without deltas, which other group draws had shifted.

**Symptom.** After twelve epochs without chunks, the node needed another 114 s for its next delta.

**Cause.** Each timeout of a request doubled the next one, up to 64 times the first. The last lost request was then still awaited.

**Fix.** After two timeouts, only a request whose fragments kept arriving lengthens the timeout. That is the case of a slow link.

**Result.** Three simulated outages of 300 to 700 s delayed a download by a further 142 to 384 s. Now each delays it by under 60 s.

**Test.** `test_download_resumes_soon_after_a_long_loss_of_replies` in `tests/overlay/test_resolver.py`.
