# A mirror outage gave status 500

**Found by** an independent tester of the clients.

**Symptom.** A request for old weights logged a traceback.

**Cause.** Applying a delta reads the shared batch, and no route caught data errors.

**Fix.** They give 503, with a message that names the training data.

**Cost.** None.

**Tests.** `test_mirror_outage_gives_status_503` in `tests/api/test_old_epoch_requests.py`.
