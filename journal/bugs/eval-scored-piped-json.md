# `loom eval` scored the JSON syntax of piped records

**Found by** an independent tester. `zcat held_out.jsonl.gz | loom eval --files /dev/stdin --text-field text` gave a loss of 2.50 over 4,310 bytes, against 0.52 over
3,800 for the file (real processes). A named pipe failed with "Illegal seek". A search for the same mistake found that `loom plan` read its settings twice, and so planned the defaults for a pipe.

**Cause.** The suffix alone selected the format, and the reader called `tell` for its progress bar.

**Fix.** Without a known suffix, `--text-field` selects JSON. Without that option, text that starts like JSON records is refused. `loom plan` parses its file once.
`loom data prepare` reads its inputs more than once, so it refuses a pipe.

**Cost.** A piped text that starts with `{"` must be saved as a `.txt` file.

**Tests.** `tests/cli/test_data_inputs.py`.
