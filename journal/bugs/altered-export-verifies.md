# An altered export passed `verify --model`

**Found by** independent testers of the clients and of storage.

**Symptom.** An added `lm_head.weight` in a tied model passed, although `transformers` uses it. So did another end-of-text id,
tokenizer or adapter.

**Cause.** The check read the weights as an import does, and took the token id from the file under test.

**Fix.** The export must hold exactly the exported tensors and files, plus documentation. At first the command needed the
shards' manifest and tokenizer, which an independent tester showed to lock out an export's recipients. The certificate now holds both.

**Tests.** `test_altered_export_fails_verification` in `tests/cli/test_exports.py`.
