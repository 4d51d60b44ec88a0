# An interrupted export never resumed

**Found by** independent testers of the clients and of storage.

**Symptom.** On a live run, each attempt began at offset 0 and left a partial file beside the output directory, where two exports
collided. A failed write of the certificate left a model that blocked the repetition.

**Cause.** The partial file was named after the latest epoch, and the certificate was written after the atomic step.

**Fix.** The download lives in the locked staging directory, and its epoch is continued unless `--epoch` names another. The
certificate is staged with the model.

An independent tester of this fix found that one byte from a stale source selected the epoch for any later source. A
download now belongs to its source.

**Tests.** `tests/cli/test_exports.py`.
