# A brief mirror error ended a verification

**Found by** an independent tester of the clients.

**Symptom.** One 429 with `Retry-After: 5` ended `verify`, which cannot resume.

**Cause.** A read gives up after 3 s, and only nodes repeated the job.

**Fix.** Once a reading command has opened the data, it waits for up to 600 s per read while the failure is temporary, and logs why.

**Cost.** A lasting outage is reported as an error ten minutes later.

**Tests.** `test_open_dataset_waits_only_for_a_temporary_outage_within_its_timeout` in `tests/learning/data/test_shards.py`.
