# Failing views starved the download that would have ended them

**Found by** the campaign of [ordinary events](ordinary-events.md).

**Symptom.** Seven of eight nodes could vote, but 24 views failed.

**Cause.** Both public nodes lacked a slice of the locked block. As aggregators, they spent each renewal of their budgets on the votes of
the failing views, so they could never afford the request.

**Fix.** Each renewal reserves a tenth of a window for the node's own downloads.

**Cost.** Up to that much more traffic per renewal in a pause.

**Test.** `test_renewal_funds_a_download_although_votes_have_filled_the_window` in `tests/sync/test_bare_quorum.py`.
