# A node kept submitting a change after its file was deleted

**Found by** a tester of the core, from the code.

**Symptom.** `loom steer submit` says that deleting `steering.json` ends the submission. On real processes, a pause whose file had
been deleted ten epochs earlier still took effect.

**Cause.** The node read the file at every block, and held each reading for 64 epochs.

**Fix.** A reading is held until the next block. The advice also says that the next leaders may have the change already.

**Test.** `test_deleted_steering_file_is_no_longer_submitted`.
