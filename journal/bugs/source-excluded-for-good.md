# A download could exclude its only running source for good

**Found by** a developer, in the [review of all waits](../transport-waits.md). It was not seen in a run.

**Cause.** A skip to a later state that times out excludes the source of its block, even if the cause was the node's own outage. Exclusions ended only if no other candidate was listed, and a stopped node stays listed.

**Fix.** Each download timeout, 16 epochs, in which a stream's open fetches receive nothing readmits its oldest excluded source. A hostile source thus gains another attempt only while no other one delivers.

**Test.** `test_excluded_source_is_readmitted_once_the_others_have_delivered_nothing` in `tests/overlay/test_resolver.py`.
