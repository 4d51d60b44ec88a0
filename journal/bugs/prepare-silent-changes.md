# `loom data prepare` changed line endings and skipped zeroed gzip members silently

**Found by** an independent tester. A lone CR in a shell script and CRLF in a record became LF without a report. A gzip file with one member zeroed lost its records.

**Cause.** The conversion is deliberate, so that checkouts on all platforms give the same shards, but nothing counted it. Python's `gzip` skips zero bytes between members.

**Fix.** The summary counts the converted documents. `learning/data/gzip_reader.py` requires a member after each member. A tokenizer with more tokens than any model can have is refused too.

**Cost.** A gzip file that is padded with zeros is refused, since it looks like one whose last member was lost.

**Tests.** `tests/cli/test_data_inputs.py`.
