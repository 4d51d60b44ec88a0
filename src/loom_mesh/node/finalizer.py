"""Computes the next tip: from a block that consensus has committed, from a downloaded entry, or from a snapshot.

The ledger holds verified blocks, and the tip is the latest of them whose weights this node has computed.
"""

import contextlib
import functools
from collections.abc import Callable, Sequence

from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import Block, Certificate, LedgerEntry
from loom_mesh.consensus.effects import (
    AddBlock,
    ApplyHeldDelta,
    BlockCommitted,
    BlockEffect,
    BuildBlock,
    CheckBlock,
    DeriveBlock,
    FetchBlock,
)
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.node.assembler import BlockAssembler
from loom_mesh.node.environment import JobQueue
from loom_mesh.node.network_upkeep import NetworkUpkeep
from loom_mesh.node.services import Services
from loom_mesh.storage.interface import StorageError


class Finalizer:
    def __init__(
        self, services: Services, network: NetworkUpkeep, on_finalized: Callable[[Tip, Certificate, bool], None]
    ) -> None:
        """`on_finalized` receives the next tip, its certificate, and whether that certificate arrived on time."""
        self._services, self._ledger = services, services.ledger
        self._network, self._on_finalized = network, on_finalized
        self.assembler: BlockAssembler | None = None  # For the epoch after the tip.
        self.is_finalizing = False  # That epoch has a commit certificate.
        services.effects.subscribe(BlockCommitted, self._handle_commit)
        services.effects.subscribe(DeriveBlock, self._derive_block)
        for effect_type in (AddBlock, ApplyHeldDelta, BuildBlock, CheckBlock, FetchBlock):
            services.effects.subscribe(effect_type, self._apply_block_effect)

    def open_epoch(self) -> None:
        services = self._services
        self.assembler = BlockAssembler(
            services.local,
            services.outbox,
            services.environment,
            services.tip,
            services.exchange.epochs.get(services.tip.state.epoch + 1),
            services.sync.fetcher,
            services.consensus.broadcast.bodies,
            services.membership.provide_body,
        )

    def close_epoch(self) -> None:
        if self.assembler:
            self.assembler.close()
        self.assembler, self.is_finalizing = None, False

    def handle_tick(self) -> None:
        self.apply_stored_entries()
        if self.assembler and self.assembler.missing_adoption:
            self._services.sync.weights.request_adopted_weights(self.assembler.missing_adoption)

    def apply_stored_entries(self) -> None:
        if self._services.sync.continue_download() and self.assembler:
            entry = self._services.archive.read_entry(self._services.tip.state.epoch + 1)
            self.assembler.add_entry(entry)
            self._await_block(entry.certificate, is_live=False)
            if self._ledger.stored_epoch > entry.block.epoch and self.assembler:  # Its exchange has ended.
                self.assembler.allow_fetching()

    def _derive_block(self, effect: DeriveBlock) -> None:
        if self.assembler and effect.template.epoch == self._services.tip.state.epoch + 1:
            self.assembler.derive_block(effect.template, effect.on_derived)

    def _apply_block_effect(self, effect: BlockEffect) -> None:
        if (assembler := self.assembler) is None or self._services.consensus.instance is None or self.is_finalizing:
            return
        match effect:
            case AddBlock(block):
                assembler.add_block(block)
            case ApplyHeldDelta(on_applied):
                start_time = self._services.outbox.time()
                assembler.apply_held_delta(functools.partial(self._record_apply, start_time, on_applied))
            case BuildBlock(view, is_empty, on_built):
                assembler.build_block(view, is_empty, on_built)
            case CheckBlock(block, on_checked):
                assembler.check_proposed_block(block, on_checked)
            case FetchBlock(certificate, on_fetched):
                assembler.fetch_certified_block(certificate, on_fetched)

    def _record_apply(self, start_time: float, on_applied: Callable[[], None]) -> None:
        self._services.estimator.record_apply(self._services.outbox.time() - start_time)
        self._services.publish_timing()
        on_applied()

    def _handle_commit(self, effect: BlockCommitted) -> None:
        services = self._services
        self._ledger.record_commit(epoch := effect.certificate.topic.epoch)
        if effect.phase_seconds is not None:
            services.estimator.record_phase(effect.phase_seconds, len(services.tip.state.registry))
        self._network.handle_certificate(epoch)
        services.poller.record_commit_certificate(effect.certificate)
        self._await_block(effect.certificate, effect.is_live)

    def _await_block(self, certificate: Certificate, is_live: bool) -> None:
        if self.assembler and not self.is_finalizing:
            self.is_finalizing = True
            finalize = functools.partial(self._finalize_block, self.assembler, certificate, is_live)
            self.assembler.fetch_certified_block(certificate, finalize)

    def _finalize_block(
        self, assembler: BlockAssembler, certificate: Certificate, is_live: bool, block: Block | None
    ) -> None:
        if (assembled := assembler.assembled) is None:
            return
        entry = LedgerEntry(assembled.block, certificate, assembled.body, assembled.manifest)
        if self._ledger.state.epoch < entry.block.epoch:
            self._ledger.append_entry(entry)
        apply_entry = functools.partial(self._apply_entry, entry, assembled.checkpoint, is_live)
        self._services.outbox.call_when_synced(apply_entry)

    def _apply_entry(self, entry: LedgerEntry, checkpoint: Checkpoint, is_live: bool) -> None:
        services, ledger, parent = self._services, self._ledger, self._services.tip.state
        if entry.block.epoch != parent.epoch + 1:  # A snapshot has been loaded meanwhile.
            return
        is_live &= ledger.reported_epoch <= entry.block.epoch
        is_latest = ledger.state.epoch == entry.block.epoch
        state = ledger.state if is_latest else services.local.rules.apply_entry(parent, entry)
        tip, layout = Tip(state, checkpoint), services.archive.layout
        is_recent = ledger.state.epoch - state.epoch < layout.segment_epochs
        if is_recent and layout.is_snapshot_due(state.epoch, services.local.node_id or 0):
            job = functools.partial(self._write_snapshot, tip, services.sync.server.list_requested_snapshots())
            services.outbox.submit_job(JobQueue.SNAPSHOT, job, lambda _: None)
        self._on_finalized(tip, entry.certificate, is_live and is_latest)

    def _write_snapshot(self, tip: Tip, requested_epochs: Sequence[int]) -> None:
        with contextlib.suppress(StorageError):  # A snapshot can be recomputed from the deltas.
            self._services.archive.write_snapshot(self._services.environment.learner, tip, requested_epochs)
