# The dashboard reported a refusal as silence

**Found by** an independent tester.

**Symptom.** An observer that had yet to prove `--trusted-checkpoint` showed only "The node does not answer".

**Cause.** The page discarded the status when the overview failed, and had one text for all errors.

**Fix.** It shows the node's error and its stall reason.

**Test.** `test_refused_overview_shows_its_error_and_the_stall` in `tests/api/test_dashboard.py`.
