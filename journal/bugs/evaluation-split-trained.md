# `loom data prepare` trained on test splits, and plans ignored the corpus size

**Found by** a new user's trial of 0.3.0. All 100 test records and the README of a data set in the Hugging Face layout became
training data, unreported. A plan of 41M tokens on a corpus of 105,800 gave no warning.

**Cause.** Files were selected by suffix alone, and `loom plan` never opened the data.

**Fix.** `learning/data/splits.py` recognizes the split names of the `datasets` library, and `prepare` excludes and lists those files. A
README is excluded where data files are most of its directory's bytes. `plan` and `init` print the passes over each data set, and warn above four.

**Rejected.** A warning alone leaves the benchmark contaminated by default. Excluding every path with `test` drops the unit tests of a
source tree. Reading every file that the command line names misses `corpus/*`. Excluding files from `data.source = "directory"` would change pinned hashes.

**Limits.** Only names are read, not the `configs` of a data set card. `loom steer` and `loom migrate` print no passes.

**Tests.** `tests/cli/test_data_splits.py` and `tests/cli/test_corpus_passes.py`.

A tester found that the first fix trained on `test/pre-training-0.jsonl`, because the innermost name with any split's word won. A training name
now overrides an evaluation directory only at the start of a name.
