"""Downloads one chain state, so that the ledger can skip the entries before it."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from loom_mesh.chain.light_client import CertifiedBlock, can_skip_to_block, decode_parent_state
from loom_mesh.chain.records import MAX_BITMAP_BYTES, Block, Certificate, hash_block
from loom_mesh.chain.state import ChainState
from loom_mesh.errors import ChainError
from loom_mesh.overlay.effects import Effect, JobQueue, Outbox
from loom_mesh.storage.archive import Archive, decode_value
from loom_mesh.sync.downloads import Channel
from loom_mesh.sync.state_download import StateDownload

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
    ) -> None:
        self._outbox, self._rules, self._on_done = outbox, archive.rules, on_done
        self._blocks, self._states = blocks, states
        self._download = StateDownload(outbox, archive.store, states, epoch, self._handle_download, "skip")
        self._download.on_progress = self._record_progress
        self._block: Block | None = None  # The next one, which names the state.
        self.epoch, self.progress_time = epoch, outbox.time()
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
                self._start_from_block(blocks[epoch - self.epoch - 1])
            return True

        self._blocks.fetch_chunk(epoch, block_hash, self._rules.genesis.plan.chunk_bytes, accept_ancestors)

    def start_from_registry(self, trusted: ChainState, max_bytes: int) -> None:
        """Take the block from any peer. Its certificate can be checked only once its state has arrived."""

        def accept_block(source: bytes, data: bytes) -> bool:
            target = decode_value(data, CertifiedBlock)
            if target is None or not target.block.epoch == target.certificate.topic.epoch == self.epoch + 1:
                return False
            self._unverified_source, self._download.max_bytes = source, max_bytes
            self._is_final = lambda state: can_skip_to_block(self._rules, trusted, state, target)
            self._is_comparing = True
            self._outbox.emit(CompareCertificate(target.certificate, source, self._end_comparison))
            self._start_from_block(target.block)
            return True

        self._blocks.fetch_chunk(self.epoch + 1, b"", MAX_BLOCK_BYTES + MAX_BITMAP_BYTES, accept_block)

    def cancel(self) -> None:
        self._is_closed = True
        self._blocks.cancel_fetches()
        self._states.cancel_fetches()
        if self._unverified_source:
            self._blocks.exclude_source(self._unverified_source)

    def _start_from_block(self, block: Block) -> None:
        self._block = block
        self._download.start(block.state_root)

    def _record_progress(self) -> None:
        self.progress_time = self._outbox.time()

    def _handle_download(self, data: bytes | None) -> None:
        if data is None or self._block is None:
            self._finish(None)
        else:
            job = functools.partial(self._verify_state, self._block, data)
            self._outbox.submit_job(JobQueue.SNAPSHOT, job, self._finish)

    def _verify_state(self, block: Block, data: bytes) -> ChainState | None:
        try:
            state = decode_parent_state(block, data)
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
            self._download.delete_chunks()
