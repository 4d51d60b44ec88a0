# The client left a partial file after each interruption

**Found by** an independent tester of clients and connectors.

**Symptom.** On a live run, `download_weights(path)` started anew in each attempt, and never deleted the earlier files.

**Cause.** Each attempt selects the latest epoch, whose partial file has another name.

**Fix.** A download deletes those of other epochs. Only the documented call with an epoch resumes on a live run: resuming
without one would return old weights as the latest.

**Test.** `test_download_deletes_the_partial_files_of_other_epochs` in `tests/api/test_client.py`.
