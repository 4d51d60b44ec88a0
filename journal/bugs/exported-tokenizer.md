# The exported tokenizer was wrong or missing

**Found by** an independent tester of the connectors.

**Symptom.** An export of byte tokens could not be prompted for fill-in-the-middle. A replaced `tokenizer.json` passed `init` and
`doctor`, and failed only in the export.

**Cause.** The stored byte tokenizer does not name ids 253 to 255, and nothing read the tokenizer before the export.

**Fix.** The export names the three ids, which UTF-8 never uses. Naming them in the shards was rejected: it changes the
tokenizer's hash, so new shards could not join a stored run. Pinning reads the tokenizer.

**Tests.** `test_byte_tokenizer_of_shards_names_the_fill_in_middle_tokens` in `tests/learning/test_export.py`,
`test_replaced_tokenizer_is_refused_before_a_run_exists` in `tests/learning/data/test_shards.py`.
