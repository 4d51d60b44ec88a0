# Preparation altered text without a report

**Found by** an independent tester of the connectors.

**Symptom.** Fill-in-the-middle put spaces into every document with a Llama 2 tokenizer. Characters outside a BPE vocabulary
vanished. A flipped bit in a Parquet page passed. A lone CR in a record became LF.

**Cause.** Nothing compared the stored tokens with the input. Each part was encoded as the start of a text, and only the
unknown token was counted.

**Fix.** Later parts use a copy of the tokenizer without its implicit space. Every document is decoded and compared, and
differences are reported with the lost characters. Such documents are kept, because a normalizer may be intended.
Parquet checksums are verified.

An independent tester of this fix found that the copy lost every space with the tokenizers of T5 and XLM-RoBERTa, whose
prefix marks each word. Such a tokenizer is now used unchanged.

**Cost.** One decoding per document.

**Tests.** `test_random_text_round_trips`, `test_characters_outside_the_vocabulary_are_reported` and
`test_parquet_checksums_are_verified` in `tests/learning/data/test_prepare.py`.
