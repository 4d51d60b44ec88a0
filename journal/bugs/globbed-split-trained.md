# `loom data prepare corpus/*/*.jsonl` trained on the test split

**Found by** an independent tester. All 100 test and 100 validation records were in the shards, without a warning.

**Cause.** Only the name of a named file could name its split.

**Fix.** Directories between the inputs' common parent and an input count too, if they lie beside a training split, or hold the input and have a split's whole name.
Counting every directory was rejected: `~/dev/corpus ~/data/extra.jsonl` would lose the corpus.

**Cost.** Such a command now gives other shards. `--keep-all-splits` gives the earlier ones.

**Tests.** `tests/cli/test_data_splits.py`.

An independent tester found that this fix missed `test_sft/` as an input, and excluded `~/dev/project` beside `~/training-data`. A directory now counts if its name equals a training split's but for that word.
A directory `test/` two levels above the inputs, without a training split beside it, is still read, and a file directly in `dev/` is still excluded and listed.
