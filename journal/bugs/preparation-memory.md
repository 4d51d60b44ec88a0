# Preparation exceeded its memory bound

**Found by** an independent tester of the connectors.

**Symptom.** One file of 20 MB took 2.6 GB, and a Parquet file of 1.6 GB took 2.2 GB.

**Cause.** A document was read and encoded whole, and the Parquet reader buffered all row groups.

**Fix.** Documents pass in chunks of 4M characters, and are encoded in pieces of 64K that end between words. A source file is
read twice if it has several chunks, first for its hash. Parquet is read without pre-buffering. JSON records are limited
to 64 MiB.

**Cost.** A tokenizer whose tokens span words can give other ids at a cut. The text is the same.

**Tests.** `test_large_source_file_is_one_document_in_bounded_memory` and `test_oversized_record_is_refused` in `tests/learning/data/test_prepare.py`.

## Text with several tokens per character

**Found by** a later independent tester of the connectors: 60 MB of Chinese documents took 4.0 GB.

**Cause.** Batches were counted in characters, and the tokenizer held the encodings of four whole batches. A chunk was also decoded whole.

**Fix.** Batches are counted in UTF-8 bytes, and each call of the tokenizer gets about 256K bytes or tokens. Two batches are
encoded at a time, on four threads: with 32, the allocator retained another gigabyte. The same input now takes under 0.7 GB.
Records of 16 MB with four tokens per character take 1,022 MiB.

**Cost.** Tokenizing uses at most four cores, unless `RAYON_NUM_THREADS` is set. A text of over 1M characters with several bytes each is
cut into shorter pieces, which can change the ids at the cuts.

A tester of this fix found two regressions. Shorter pieces for every text cut Chinese documents of 22K characters inside a word. And a
decoder that strips a leading space made intact long documents count as altered; each batch is now decoded behind the piece before it.

**Test.** `test_tokenizer_calls_are_bounded_for_text_with_several_tokens_per_character`.
