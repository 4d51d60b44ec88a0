# A mirror's password was published in the genesis

**Found by** an independent tester of the connectors.

**Symptom.** A password with a space, or with digits and a slash, reached `genesis.json` and error messages.

**Cause.** One regular expression decided what to publish, and it was narrower than the URL parser.

**Fix.** What is published or requested comes from `urlsplit`. A URL that then still holds `@`, a query or a fragment is not
published. The expression now serves only for display, so it may remove too much.

**Tests.** `test_unusual_password_is_neither_printed_nor_pinned` and `test_password_with_a_space_is_not_printed` in `tests/learning/data/test_shards.py`.
