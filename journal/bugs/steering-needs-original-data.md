# Steering to new data failed if the original had moved or needed a password

**Found by** an independent tester of clients and connectors.

**Symptom.** `loom steer train --data` advised `--training-data`, and then refused it.

**Cause.** The comparison of tokenizers read only the location in the genesis.

**Fix.** The command takes the option.

**Test.** `test_steer_reads_the_tokenizer_of_moved_data` in `tests/cli/test_training_data.py`.
