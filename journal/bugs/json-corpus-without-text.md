# `prepare` skipped a `.json` corpus that was nearly all of its input

**Found by** an independent tester of the connectors. The records had no text field, and the shards held only a README.

**Cause.** To spare source trees with a large `package-lock.json`, no `.json` file counted towards the skipped share.

**Fix.** Only a file without a sequence of objects is exempt.

A JSON Lines file was also skipped if its malformed first record hid the others from the first megabyte. It now stops the command.

**Test.** `test_long_malformed_first_record_stops_it` and
 `test_json_records_without_a_text_field_stop_it_if_they_are_most_of_the_input` in `tests/learning/data/test_prepare.py`.
