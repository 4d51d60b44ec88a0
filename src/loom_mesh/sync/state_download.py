"""Downloads the blob tree of one chain state.

Chunks are stored as they arrive, so a later attempt resumes. They are records named by their position, not blobs:
a forged tree could name any blob, and its deletion would then destroy that.
"""

import functools
from collections.abc import Callable

from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.crypto.blob_tree import parse_index_blob
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.overlay.effects import Outbox
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.interface import Store
from loom_mesh.sync.downloads import MAX_PENDING_COUNT, Channel

MAX_TRUSTED_STATE_BYTES = 1 << 30
MAX_TREE_HEIGHT = 4


class StateDownload:
    """One attempt. `on_done` gets the encoded state, or None if its tree exceeds `max_bytes`."""

    def __init__(
        self,
        outbox: Outbox,
        store: Store,
        channel: Channel,
        epoch: int,
        on_done: Callable[[bytes | None], None],
        cache_name: str,
    ) -> None:
        """Attempts with the same `cache_name` reuse or overwrite each other's chunks."""
        self._outbox, self._store, self._channel, self._epoch = outbox, store, channel, epoch
        self._on_done, self._cache_name = on_done, cache_name
        self._chunk_keys: list[str] = []
        self.on_progress: Callable[[], None] = lambda: None
        self.max_bytes = MAX_TRUSTED_STATE_BYTES

    def start(self, root: bytes) -> None:
        self._fetch_level([root], MAX_TREE_HEIGHT)

    def delete_chunks(self) -> None:
        self._outbox.write_values(dict.fromkeys(self._chunk_keys))

    def _fetch_level(self, digests: list[bytes], max_height: int) -> None:
        """Fetch one level of the tree. A forged tree is bounded before its leaves are requested."""
        blobs: dict[bytes, bytes] = {}
        keys = {digest: f"state_chunk/{self._cache_name}/{max_height}/{index}" for index, digest in enumerate(digests)}
        for digest, key in keys.items():
            if (stored := decode_value(self._store.read_record(key) or b"", bytes)) and hash_bytes(stored) == digest:
                blobs[digest] = stored
                self._chunk_keys.append(key)
        missing = [digest for digest in keys if digest not in blobs]
        stored_count = len(blobs)

        def fetch_blob(index: int) -> None:
            for digest in missing[index : index + 1]:
                on_received = functools.partial(add_blob, digest)
                self._channel.fetch_blob(self._epoch + 1, digest, STATE_CHUNK_BYTES, on_received)

        def add_blob(digest: bytes, blob: bytes) -> None:
            blobs[digest] = blob
            self._outbox.write_values({keys[digest]: blob})
            self._chunk_keys.append(keys[digest])
            self.on_progress()
            fetch_blob(MAX_PENDING_COUNT + len(blobs) - stored_count - 1)
            check_level()

        def check_level() -> None:
            if len(blobs) == len(keys):
                self._handle_level([blobs[digest] for digest in digests], max_height)

        for index in range(MAX_PENDING_COUNT):
            fetch_blob(index)
        check_level()

    def _handle_level(self, blobs: list[bytes], max_height: int) -> None:
        if max_height == 0:
            self._on_done(b"".join(blobs))
            return
        indices = [parse_index_blob(blob) for blob in blobs if blob]
        digests = [digest for _, children in indices for digest in children]
        if 0 < len(digests) * STATE_CHUNK_BYTES <= self.max_bytes:
            self._fetch_level(digests, 0 if indices[0][0] else max_height - 1)
        else:
            self._on_done(None)
