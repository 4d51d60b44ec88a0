# The owner of an unused ticket was sent in a circle

**Found by** an independent tester of the operator's tools. After a migration, `loom migrate --genesis` advised `loom node --genesis`, which advised `--ticket`,
which joins the retired run.

**Cause.** The ticket stays valid, but a directory follows a successor only once it holds the old run. The advice covered only founders.

**Fix.** The error and the manual give the steps: start the node once with the ticket, stop it, and follow the successor.

**Test.** `test_unused_ticket_joins_a_successor_as_the_error_advises` in `tests/cli/test_restored_sources.py`.
