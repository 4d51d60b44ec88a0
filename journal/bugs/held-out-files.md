# A whole input file was held out without a notice

**Found by** an independent tester of the connectors.

**Cause.** The last 5% of the tokens are held out, and files are ordered by the hash of their name. A small corpus beside a large one can
therefore lie entirely in the validation split. Its tokens are stored, but never trained on.

**Fix.** `prepare` prints the number of held-out tokens, and names the largest files that lie entirely in them. The split stays: holding out
whole files is what keeps a source tree's validation loss honest, and another order would change the `content_hash` of the same input,
which nodes that prepare their own copy rely on.

**Test.** `test_command_names_the_files_that_are_held_out_entirely` in `tests/learning/data/test_prepare.py`.
