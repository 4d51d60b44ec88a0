"""Downloads one chain state, so that the ledger can skip the entries before it.

Chunks are stored as they arrive, so a later attempt resumes. They are records named by their position, not blobs:
a forged tree could name any blob, and its deletion would then destroy that.
"""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from loom_mesh.chain.light_client import CertifiedBlock, can_skip_to_block, decode_parent_state
from loom_mesh.chain.records import MAX_BITMAP_BYTES, Block, Certificate, hash_block
from loom_mesh.chain.state import STATE_CHUNK_BYTES, ChainState
from loom_mesh.chain.transition import ChainError
from loom_mesh.crypto.blob_tree import parse_index_blob
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.overlay.effects import Effect, JobQueue, Outbox
from loom_mesh.storage.archive import Archive, decode_value
from loom_mesh.sync.downloads import MAX_PENDING_COUNT, Channel

MAX_TRUSTED_STATE_BYTES = 1 << 30
MAX_TREE_HEIGHT = 4
MAX_BLOCK_BYTES = 1024  # With its certificate, but without the signer bitmap.


@dataclass(frozen=True)
class CompareCertificate(Effect):
    """Asks other peers whether their chains hold the block, since departed keys could have signed it."""

    certificate: Certificate
    source: bytes
    on_compared: Callable[[bool], None]  # Receives False if they dispute it.


class StateSync:
    """One attempt. `on_done` gets the verified state of `epoch`, or None if the next block is not provably final."""

    def __init__(
        self,
        outbox: Outbox,
        archive: Archive,
        blocks: Channel,
        states: Channel,
        epoch: int,
        on_done: Callable[[ChainState | None], None],
        cache_name: str,
    ) -> None:
        """Attempts with the same `cache_name` reuse or overwrite each other's chunks."""
        self._outbox, self._archive, self._rules, self._on_done = outbox, archive, archive.rules, on_done
        self._blocks, self._states, self._cache_name = blocks, states, cache_name
        self._chunk_keys: list[str] = []
        self.on_progress: Callable[[], None] = lambda: None
        self.epoch, self.progress_time = epoch, outbox.time()
        self._max_bytes = MAX_TRUSTED_STATE_BYTES
        self._is_final: Callable[[ChainState], bool] = lambda state: True
        self._unverified_source: bytes | None = None
        self._verified_state: ChainState | None = None  # While peers compare its block.
        self._is_closed = self._is_comparing = False

    def start_from_descendant(self, epoch: int, block_hash: bytes) -> None:
        """Follow the parent hashes from a later block that is trusted."""

        def accept_ancestors(source: bytes, data: bytes) -> bool:
            blocks = decode_value(data, list[Block])
            if not blocks or [*map(hash_block, blocks)] != [block_hash, *(block.parent_hash for block in blocks[:-1])]:
                return False
            self.progress_time = self._outbox.time()
            if blocks[-1].epoch > self.epoch + 1:
                self.start_from_descendant(blocks[-1].epoch - 1, blocks[-1].parent_hash)
            else:
                self.start_from_block(blocks[epoch - self.epoch - 1])
            return True

        self._blocks.fetch_chunk(epoch, block_hash, self._rules.genesis.plan.chunk_bytes, accept_ancestors)

    def start_from_registry(self, trusted: ChainState, max_bytes: int) -> None:
        """Take the block from any peer. Its certificate can be checked only once its state has arrived."""

        def accept_block(source: bytes, data: bytes) -> bool:
            target = decode_value(data, CertifiedBlock)
            if target is None or not target.block.epoch == target.certificate.topic.epoch == self.epoch + 1:
                return False
            self._unverified_source, self._max_bytes = source, max_bytes
            self._is_final = lambda state: can_skip_to_block(self._rules, trusted, state, target)
            self._is_comparing = True
            self._outbox.emit(CompareCertificate(target.certificate, source, self._end_comparison))
            self.start_from_block(target.block)
            return True

        self._blocks.fetch_chunk(self.epoch + 1, b"", MAX_BLOCK_BYTES + MAX_BITMAP_BYTES, accept_block)

    def cancel(self) -> None:
        self._is_closed = True
        self._blocks.cancel_fetches()
        self._states.cancel_fetches()
        if self._unverified_source:
            self._blocks.exclude_source(self._unverified_source)

    def start_from_block(self, block: Block) -> None:
        """Fetch the state that `block`, the next one, names."""
        self._fetch_level(block, [block.state_root], MAX_TREE_HEIGHT)

    def _fetch_level(self, block: Block, digests: list[bytes], max_height: int) -> None:
        """Fetch one level of the state's blob tree. A forged tree is bounded before its leaves are requested."""
        blobs: dict[bytes, bytes] = {}
        keys = {digest: f"state_chunk/{self._cache_name}/{max_height}/{index}" for index, digest in enumerate(digests)}
        for digest, key in keys.items():
            if (stored := self._archive.read_value(key, bytes)) and hash_bytes(stored) == digest:
                blobs[digest] = stored
                self._chunk_keys.append(key)
        missing = [digest for digest in keys if digest not in blobs]
        stored_count = len(blobs)

        def fetch_blob(index: int) -> None:
            for digest in missing[index : index + 1]:
                self._states.fetch_blob(block.epoch, digest, STATE_CHUNK_BYTES, functools.partial(add_blob, digest))

        def add_blob(digest: bytes, blob: bytes) -> None:
            blobs[digest], self.progress_time = blob, self._outbox.time()
            self._outbox.write_values({keys[digest]: blob})
            self._chunk_keys.append(keys[digest])
            self.on_progress()
            fetch_blob(MAX_PENDING_COUNT + len(blobs) - stored_count - 1)
            check_level()

        def check_level() -> None:
            if len(blobs) == len(keys):
                self._handle_level(block, [blobs[digest] for digest in digests], max_height)

        for index in range(MAX_PENDING_COUNT):
            fetch_blob(index)
        check_level()

    def _handle_level(self, block: Block, blobs: list[bytes], max_height: int) -> None:
        if max_height == 0:
            self._outbox.submit_job(JobQueue.SNAPSHOT, lambda: self._verify_state(block, blobs), self._finish)
            return
        indices = [parse_index_blob(blob) for blob in blobs if blob]
        digests = [digest for _, children in indices for digest in children]
        if 0 < len(digests) * STATE_CHUNK_BYTES <= self._max_bytes:
            self._fetch_level(block, digests, 0 if indices[0][0] else max_height - 1)
        else:
            self._finish(None)

    def _verify_state(self, block: Block, chunks: list[bytes]) -> ChainState | None:
        try:
            state = decode_parent_state(block, b"".join(chunks))
        except ChainError:
            return None
        return state if self._is_final(state) else None

    def _end_comparison(self, is_accepted: bool) -> None:
        self._is_comparing = False
        if self._verified_state or not is_accepted:
            self._finish(self._verified_state if is_accepted else None)

    def _finish(self, state: ChainState | None) -> None:
        if state and self._is_comparing:
            self._verified_state = state
        elif not self._is_closed:
            self._unverified_source = None if state else self._unverified_source
            self.cancel()
            self._on_done(state)
            self._outbox.write_values(dict.fromkeys(self._chunk_keys))
