# A Parquet file of long documents exceeds the memory of `prepare`

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** `loom data prepare` took 1.76 GB for 1,100 documents of 700 kB, where 1 GB was documented. With small pages, it took 0.28 GB.

**Cause.** By default, pyarrow ends a page only after 1,024 values, and its reader holds a whole page beside its decoded dictionary.

**Not fixed.** The reader has no way to stream a page, and a decoder of our own is not worth that case. The manual now states the cost. No test shows it, since one would need 2 GB.
