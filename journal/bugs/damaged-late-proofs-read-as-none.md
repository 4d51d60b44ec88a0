# A damaged record of late proofs lowered the final credit

**Found by** an independent tester.

**Symptom.** After one flipped bit, a running node of a finished run answered `/v1/credits` with 23 instead of 26, with status 200, and never repaired it. `loom migrate` would have inherited the low total.

**Cause.** The store reads a damaged value as an absent one. That is safe for entries and states, whose absence is an error, but an absent `late_proofs` means that there are none. Of all records, the same holds for `fork_evidence` and an observer's `gap_end_epoch`.

**Fix.** For these three, the writing process keeps the last good value and rewrites a damaged row from it. Any other read raises, also in the readers of earlier releases. A node that starts with damaged proofs keeps the damaged record until a peer has confirmed its new list; an observer fetches the proofs again, and moves its gap to its tip.

**Cost.** A node with damaged proofs and no running peer gives 503 for the final credit. Damaged evidence of a fork stops a start, as intact evidence does.

**Test.** `test_damaged_critical_record_is_repaired_or_raises` in `tests/storage/test_stores.py`, and `test_damaged_proofs_give_an_error_until_an_observer_has_fetched_them_again` in `tests/api/test_late_proofs.py`.
