# A slow mirror blocked a newcomer's snapshot from its peers

**Found by** an independent tester. A mirror sent an endless index at 110 kB/s, and the newcomer was still at epoch 0 after 200 s.

**Cause.** The index could have 16 MiB for any model, an oversized response was retried, and the request ran on the queue that loads every snapshot.

**Fix.** The model's size bounds the index, and only temporary errors are retried. Requests have their own queue. Their results are written on the snapshots'
queue, and only while the download is still selected, so none arrives after its deletion.

**Cost.** One more thread on a node that uses a mirror.

**Tests.** The case `hanging` in `tests/sync/test_mirror.py`, and `test_oversized_index_is_not_retried` in `tests/cli/test_publish.py`.
