# A data directory accepted UTF-16 files

**Found by** an independent tester of the clients and connectors.

**Symptom.** `source = "directory"` trained on UTF-16 bytes, in which each NUL ends a document.

**Cause.** Nothing checked the encoding.

**Fix.** `init`, `steer` and `migrate` refuse such a file by name. Stored runs keep their hashes.

**Tests.** `test_init_refuses_a_directory_with_utf_16_text` in `tests/cli/test_training_data.py`.
