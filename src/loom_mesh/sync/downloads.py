"""Verified downloads on top of the resolver: blobs, and runs of ledger entries."""

import functools
from collections import deque
from collections.abc import Callable, Sequence
from typing import TypeVar

from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.network.chunks import ChunkKey
from loom_mesh.overlay.resolver import Resolver
from loom_mesh.sync.compression import decompress_blob
from loom_mesh.sync.entries import count_max_entry_bytes, unpack_entry
from loom_mesh.sync.streams import Stream

Entry = TypeVar("Entry")

MAX_PENDING_COUNT = 96
MAX_SOURCE_COUNT = 96
MAX_EXCLUDED_SOURCE_COUNT = 256


class Channel:
    """The fetches of one stream. Peers are transport keys."""

    def __init__(self, resolver: Resolver[bytes], stream: Stream) -> None:
        self.resolver, self._stream = resolver, stream
        self._fetches: dict[ChunkKey, None] = {}
        self._sources: list[bytes] = []  # The resolver holds this list, so an update reaches the open fetches.
        self._candidates: Sequence[bytes] = ()
        self._excluded: deque[bytes] = deque(maxlen=MAX_EXCLUDED_SOURCE_COUNT)
        self._idle_start_time: float | None = None  # The first check since which open fetches have received nothing.
        self.on_progress: Callable[[], None] = lambda: None  # For a step of a download that yields no record yet.
        self.decompress_blob: Callable[[bytes, int], bytes | None] = decompress_blob

    def set_sources(self, candidates: Sequence[bytes]) -> None:
        self._candidates, excluded = candidates, set(self._excluded)
        sources = [source for source in candidates if source not in excluded] or candidates or self._sources
        was_empty, self._sources[:] = not self._sources, sources[:MAX_SOURCE_COUNT]
        if was_empty:
            self.resolver.resume_queries(self._stream)

    def exclude_source(self, source: bytes) -> None:
        """`source` has sent data that could be found invalid only later."""
        if source not in self._excluded:
            self._excluded.append(source)
        self.set_sources(self._candidates)

    def expire_exclusions(self, now: float, timeout_seconds: float) -> None:
        """Call regularly. Each timeout without a chunk readmits one source, which may be the only one that runs."""
        if not (self._fetches and self._excluded):
            self._idle_start_time = None
        elif self._idle_start_time is None:
            self._idle_start_time = now
        elif now >= self._idle_start_time + timeout_seconds:
            self._idle_start_time = now
            self._excluded.popleft()
            self.set_sources(self._candidates)

    def fetch_chunk(self, epoch: int, digest: bytes, max_bytes: int, accept: Callable[[bytes, bytes], bool]) -> None:
        self._fetch_key(ChunkKey(self._stream, epoch, digest), max_bytes, self._sources, accept, not digest)

    def _fetch_key(
        self,
        key: ChunkKey,
        max_bytes: int,
        sources: Sequence[bytes],
        accept: Callable[[bytes, bytes], bool],
        needs_request: bool,
    ) -> None:
        def accept_chunk(source: bytes, data: bytes) -> bool:
            del self._fetches[key]
            if not (is_valid := accept(source, data)):
                self._fetches[key] = None
            else:
                self._idle_start_time = None
            return is_valid

        self._fetches[key] = None
        self.resolver.cancel_fetch(key)
        self.resolver.fetch_chunk(key, max_bytes, sources, accept_chunk, needs_request=needs_request)

    def fetch_blob(self, epoch: int, digest: bytes, max_bytes: int, on_received: Callable[[bytes], None]) -> None:
        def accept_blob(source: bytes, data: bytes) -> bool:
            blob = self.decompress_blob(data, max_bytes)
            if blob is None or hash_bytes(blob) != digest:
                return False
            on_received(blob)
            return True

        self.fetch_chunk(epoch, digest, max_bytes + 1, accept_blob)

    def cancel_fetches(self, is_obsolete: Callable[[ChunkKey], bool] = lambda key: True) -> None:
        for key in list(filter(is_obsolete, self._fetches)):
            del self._fetches[key]
            self.resolver.cancel_fetch(key)


class EncodedEntryDownload:
    """Fetches entries in parallel. They can be verified only in order."""

    def __init__(self, channel: Channel, on_received: Callable[[], None]) -> None:
        self._channel, self._on_received = channel, on_received
        self._replies: dict[int, tuple[bytes, bytes] | None] = {}  # By requested epoch: the source and its data.

    def request_epochs(self, epochs: Sequence[int], max_bytes: int) -> None:
        """Fetch the entries of `epochs`, and no others."""
        self._replies = {epoch: reply for epoch, reply in self._replies.items() if epoch in epochs}
        self._channel.cancel_fetches(lambda key: not key.digest and key.index not in epochs)
        for epoch in epochs:
            if epoch not in self._replies:
                self._replies[epoch] = None
                self._channel.fetch_chunk(epoch, b"", max_bytes, functools.partial(self._add_reply, epoch))

    def take_entry(self, epoch: int, verify: Callable[[bytes], Entry]) -> tuple[bytes, Entry] | None:
        """Return the source and the result of `verify`, unless the entry is pending or that raises ChainError."""
        if (reply := self._replies.get(epoch)) is None:
            return None
        source, data = reply
        try:
            return source, verify(data)
        except ChainError:  # Each further invalid entry of this source would cost a round trip.
            self._channel.exclude_source(source)
            self._replies = {epoch: item for epoch, item in self._replies.items() if not item or item[0] != source}
            return None

    def _add_reply(self, epoch: int, source: bytes, data: bytes) -> bool:
        self._replies[epoch] = source, data
        self._on_received()
        return True


class EntryDownload(EncodedEntryDownload):
    """Extends the ledger of the node's own run."""

    def __init__(self, channel: Channel, rules: ChainRules, on_received: Callable[[], None]) -> None:
        super().__init__(channel, on_received)
        self._rules = rules

    def request_entries(self, parent: ChainState, last_epoch: int) -> None:
        epochs = range(parent.epoch + 1, last_epoch + 1)[:MAX_PENDING_COUNT]
        self.request_epochs(epochs, count_max_entry_bytes(self._rules, parent))

    def take_successor(self, parent: ChainState) -> LedgerEntry | None:
        """Return the verified entry after `parent`, if it has arrived."""
        result = self.take_entry(parent.epoch + 1, functools.partial(unpack_entry, self._rules, parent))
        return result[1] if result else None
