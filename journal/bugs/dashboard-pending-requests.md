# The dashboard mishandled pending requests

Found by an independent tester of the dashboard. A 429 for old weights replaced the page, and a lookup showed the
previous epoch's hash.

**Cause.** Neither had a waiting state.

**Fix.** The page polls until the weights are ready and shows errors. A lookup names its epoch and drops older answers.

**Test.** `test_lookup_names_its_epoch_and_a_refused_download_keeps_the_page` in `tests/api/test_dashboard.py`.
