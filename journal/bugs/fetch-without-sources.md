# A download that began without a source never started

**Found by** an independent tester of the operator's tools. In four of five runs, a successor finalized nothing because its only public
founder lacked the weights, and the founder that had them had no address.

**Cause.** Until its reachability was tested, the public founder could list no source. The resolver schedules no query for such a fetch,
and `Channel.set_sources` later filled the list in place without telling it. This applied to every stream of the catch-up.

**Fix.** A channel resumes the queries when its list stops being empty.

**Test.** `tests/overlay/test_resolver.py::test_fetch_that_starts_without_a_source_uses_a_later_one`.
