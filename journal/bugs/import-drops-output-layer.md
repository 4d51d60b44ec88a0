# An import dropped a trained output layer

**Found by** an independent tester of the connectors.

**Symptom.** A model whose settings tie the embeddings, but whose file holds another `lm_head.weight`, started at loss 6.10
instead of 1.11.

**Cause.** The reader skipped that tensor unread, while `transformers` uses it.

**Fix.** The import compares the two tensors, and imports an untied model if they differ. It also compares the whole
tokenizer model, normalizer and pre-tokenizer, and refuses a weight that no node would accept.

The first version compared the tokenizers' JSON. An independent tester showed that it refused a resaved tokenizer and
the run's own export, so differing steps are now compared by the ids of a sample.

**Tests.** `tests/learning/test_model_import.py`.
