# Corpus files were skipped, and other files stopped the command

**Found by** an independent tester of the connectors.

**Symptom.** A malformed first record skipped a whole `.json` corpus, and an empty `.gz` was not reported. Yet a log in `.jsonl`
stopped the preparation of four of five source trees.

**Cause.** The suffix decided whether a file was a corpus.

**Fix.** Its content decides: a file whose first mebibyte has a record with a text field is one. Any other is skipped and
reported, unless the user named it or such files are most of the input. A file without records is reported.

An independent tester of this fix found that it missed records with nested fields, and stopped at fixtures and JSON with
comments. The rule now needs a later line that parses and has a text field, or a malformed array without comments.

**Tests.** `test_damaged_corpus_stops_the_command_beside_an_intact_one` and
`test_data_files_of_a_source_tree_are_skipped_and_reported` in `tests/learning/data/test_prepare.py`.
