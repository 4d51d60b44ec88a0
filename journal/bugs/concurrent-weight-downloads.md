# A second download appended to verified weights

**Found by** an independent tester. Two processes called `download_weights` with one path. The first returned, and its file then grew to twice its size.

**Cause.** Both appended to one partial file without a lock, and the second kept its descriptor across the rename. A partial file with false bytes also raised
`ChainError` against an honest node.

**Fix.** A download holds a lock beside its path, whose file is deleted before the release. If a resumed file fails the check, the download starts once more
from its first byte.

**Cost.** The second caller waits, and then downloads the file again.

**Tests.** `test_second_download_to_one_path_waits_for_the_first` and `test_false_partial_file_is_not_blamed_on_the_node` in `tests/api/test_client.py`.
