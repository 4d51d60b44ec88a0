# An import dropped a trained output layer

**Found by** an independent tester of the connectors.

**Symptom.** A model whose settings tie the embeddings, but whose file holds another `lm_head.weight`, started at loss 6.10
instead of 1.11.

**Cause.** The reader skipped that tensor unread, while `transformers` uses it.

**Fix.** The import compares the two tensors, and imports an untied model if they differ. It also compares the whole
tokenizer model, normalizer and pre-tokenizer, and refuses a weight that no node would accept.

**Tests.** `tests/learning/test_model_import.py`.
