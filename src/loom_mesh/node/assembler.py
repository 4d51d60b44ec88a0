"""Turns blocks of one epoch into checkpoints: gathers their data, applies the delta, compares the hash and syncs."""

import functools
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.beacon import build_beacon_message
from loom_mesh.chain.bitmaps import build_mask, decode_mask, encode_mask
from loom_mesh.chain.checkpoints import Tip, apply_manifest, compute_weights_root
from loom_mesh.chain.records import (
    Block,
    BlockContent,
    Body,
    Certificate,
    LedgerEntry,
    Manifest,
    SliceEntry,
    hash_block,
    list_part_digests,
)
from loom_mesh.chain.transition import ChainError, hash_body, hash_manifest
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.epoch_session import EpochSession
from loom_mesh.gossip.timing import Timers
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.network.messages import ItemId
from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.fetcher import BlobFetcher

BLOCK_BYTES = 300
REFUSAL_DURATION = 0.25  # Share of the epoch latency. If the view has not ended by then, too few nodes refused.
# Shares of the transfer latency for which the exchange may still deliver a block's data by itself.
PROPOSED_GRACE = 0.35
CERTIFIED_GRACE = 0.25

BlockCallback = Callable[[Block | None], None]


class AssembledBlock(NamedTuple):
    block: Block
    body: Body
    manifest: Manifest
    checkpoint: Checkpoint


@dataclass
class _Target:
    """The one block that consensus is waiting for."""

    digest: bytes
    is_certified: bool = False
    is_tolerated: bool = False  # Although it lacks slices that this node holds.
    may_fetch: bool = False
    is_applying: bool = False
    callbacks: list[BlockCallback] = field(default_factory=list)


class BlockAssembler:
    def __init__(
        self,
        context: NodeContext,
        environment: Environment,
        parent: Tip,
        session: EpochSession | None,
        fetcher: BlobFetcher,
    ) -> None:
        self._context, self._environment, self._parent = context, environment, parent
        self._session, self._fetcher = session, fetcher
        self._epoch = parent.state.epoch + 1
        self._timers = Timers(context.clock)
        self._blobs: dict[bytes, bytes] = {}
        self._part_digests: dict[ItemId, bytes] = {}
        self._entries: list[SliceEntry | None] = [None] * context.plan.group_count
        self._target: _Target | None = None
        self._successor: BlockAssembler | None = None
        self._checkpoints: dict[Manifest, tuple[Checkpoint, bytes]] = {}  # The latest one; only jobs use it.
        self.assembled: AssembledBlock | None = None

    def close(self) -> None:
        self._timers.close()
        if self._successor:
            self._successor.close()
        self._fetcher.cancel_fetches(self._handle_blob)
        self._target = self.assembled = None
        self._environment.jobs.submit_job(JobQueue.MERGING, self._checkpoints.clear, lambda _: None)

    def add_entry(self, entry: LedgerEntry) -> None:
        for value in (entry.block, entry.body, entry.manifest):
            self._add_value(value)

    def add_block(self, block: Block) -> None:
        self._add_value(block)
        self.continue_assembly()

    def apply_held_delta(self, on_applied: Callable[[], None]) -> None:
        self._collect_session_data()
        job = functools.partial(self._compute_checkpoint, tuple(self._entries))
        start_time = self._context.clock.time()

        def handle_result(_: object) -> None:
            self._context.record_event("applied", epoch=self._epoch, seconds=self._context.clock.time() - start_time)
            on_applied()

        self._environment.jobs.submit_job(JobQueue.MERGING, job, handle_result)

    def build_block(self, view: int, is_empty: bool, on_built: Callable[[Block], None]) -> None:
        self._collect_session_data()
        if view and self._session and self._session.exchange.has_spread_failed():
            is_empty = True  # The slices that this node holds have probably not spread either.
        body = self._session.select_body(view, is_empty) if self._session else ()
        manifest = tuple(None if is_empty else entry for entry in self._entries)
        signature = self._context.key.sign_message(build_beacon_message(self._context.run_id, self._epoch))
        block = self._create_block(view, signature, body, manifest)

        def handle_result(result: AssembledBlock | None) -> None:
            if result and not (self._target and self._target.is_certified):
                self.assembled = result
                on_built(result.block)

        self._apply_block(block, body, manifest, handle_result)

    def build_successor(self, digest: bytes, session: EpochSession, on_built: Callable[[Block], None]) -> None:
        """Build the next epoch's first block, once, if the block `digest` is assembled."""
        if self._successor is None and self.assembled and hash_block(self.assembled.block) == digest:
            state = self._context.rules.apply_block(self._parent.state, BlockContent(*self.assembled[:3]))
            parent = Tip(state, self.assembled.checkpoint)
            self._successor = BlockAssembler(self._context, self._environment, parent, session, self._fetcher)
            self._successor.build_block(0, False, on_built)

    def check_proposed_block(self, block: Block, on_checked: BlockCallback) -> None:
        self._set_target(hash_block(block)).callbacks.append(on_checked)
        self.continue_assembly()

    def fetch_certified_block(self, certificate: Certificate, on_fetched: BlockCallback) -> None:
        target = self._set_target(certificate.digest)
        target.is_certified = True
        target.callbacks.append(on_fetched)
        self._collect_session_data()
        delay = CERTIFIED_GRACE * self._context.timing.transfer_latency_seconds if self._part_digests else 0
        self._timers.schedule("fetch", delay, self._allow_fetching)
        self.continue_assembly()

    def continue_assembly(self) -> None:
        """Call when data has arrived."""
        target = self._target
        if target is None or target.is_applying or not target.callbacks:
            return
        if self.assembled and hash_block(self.assembled.block) == target.digest:
            self._report_result(target, self.assembled.block)
            return
        self._collect_session_data()
        if (encoded := self._get_blob(target.digest, BLOCK_BYTES, may_fetch=True)) is None:
            return
        block = msgspec.msgpack.decode(encoded, type=Block)
        mask = decode_mask(block.slices)
        # In view 0, a leader may leave out only slices whose deadline has also expired here.
        is_strict = (
            not (target.is_certified or target.is_tolerated)
            and block.view == 0
            and mask.bit_count() < len(self._entries)
        )
        is_censored = is_strict and mask.bit_count() < sum(map(bool, self._entries))
        if is_censored:
            tolerate = functools.partial(self._tolerate_block, target, target.callbacks)
            self._timers.schedule(target.digest, REFUSAL_DURATION * self._context.timing.latency_seconds, tolerate)
        if mask >> len(self._entries) or block.slices != encode_mask(mask) or is_censored:
            self._report_result(target, None)
        elif is_strict and self._session and not self._session.exchange.is_delta_ready:
            return
        elif content := self._gather_content(target, block):
            target.is_applying = True
            self._apply_block(block, *content, functools.partial(self._handle_applied, target))
        elif self._session:
            is_overdue = target.is_certified or block.view > 0
            delay = 0 if is_overdue else PROPOSED_GRACE * self._context.timing.transfer_latency_seconds
            self._session.exchange.pursue_delta(mask, delay)
            if block.body_digest and not self._session.find_body(block.body_digest):
                self._session.pursue_body(block.view, delay / 4)

    def _create_block(self, view: int, beacon_signature: bytes, body: Body, manifest: Manifest) -> Block:
        return Block(
            epoch=self._epoch,
            view=view,
            parent_hash=self._parent.state.block_hash,
            beacon_signature=beacon_signature,
            body_digest=hash_body(body),
            slices=encode_mask(build_mask(index for index, entry in enumerate(manifest) if entry)),
            manifest_digest=hash_manifest(manifest),
            weights_root=b"",
            state_root=self._parent.state.state_root,
            history_root=self._parent.state.history_root,
        )

    def _tolerate_block(self, target: _Target, callbacks: list[BlockCallback]) -> None:
        target.is_tolerated = True
        target.callbacks += callbacks
        self.continue_assembly()

    def _gather_content(self, target: _Target, block: Block) -> tuple[Body, Manifest] | None:
        """Without a certificate, only attested slices and the leader's signed body from the session qualify."""
        plan, mask = self._context.plan, decode_mask(block.slices)
        body: Body | None = self._session.find_body(block.body_digest) if self._session and block.body_digest else ()
        if hash_body(body or ()) != block.body_digest:
            encoded = target.is_certified and self._get_blob(block.body_digest, plan.body_bytes, target.may_fetch)
            body = msgspec.msgpack.decode(encoded, type=Body) if encoded else None
        manifest = tuple(entry if mask >> index & 1 else None for index, entry in enumerate(self._entries))
        if hash_manifest(manifest) != block.manifest_digest or sum(map(bool, manifest)) != mask.bit_count():
            size = plan.manifest_bytes
            if not (encoded := target.is_certified and self._get_blob(block.manifest_digest, size, target.may_fetch)):
                return None
            manifest = msgspec.msgpack.decode(encoded, type=Manifest)
        payloads = [
            self._get_blob(digest, plan.delta_part_bytes, target.may_fetch) for digest in list_part_digests(manifest)
        ]
        return None if body is None or None in payloads else (body, manifest)

    def _set_target(self, digest: bytes) -> _Target:
        if self._target is None or self._target.digest != digest:
            self._target = _Target(digest)
            self._fetcher.cancel_fetches(self._handle_blob)
        return self._target

    def _add_value(self, value: object) -> None:
        blob = msgspec.msgpack.encode(value)
        self._blobs[hash_bytes(blob)] = blob

    def _collect_session_data(self) -> None:
        if self._session is None:
            return
        exchange = self._session.exchange
        for item, part in exchange.parts.items():
            if item.stage == len(self._context.plan.fan_ins) and item not in self._part_digests:
                digest = self._part_digests[item] = hash_bytes(part.slices[0])
                self._blobs[digest] = part.slices[0]
        for index, parts in enumerate(exchange.list_delta_slices()):
            if parts:
                digests, statement = tuple(self._part_digests[part.item] for part in parts), parts[0].statement
                self._entries[index] = SliceEntry(digests, statement.contributors, statement.commitment)

    def _get_blob(self, digest: bytes, size: int, may_fetch: bool) -> bytes | None:
        if digest not in self._blobs:
            if (blob := self._environment.store.read_blob(digest)) is not None:
                self._blobs[digest] = blob
            elif may_fetch:
                self._fetcher.fetch_blob(digest, size, self._handle_blob)
        return self._blobs.get(digest)

    def _handle_blob(self, digest: bytes) -> None:
        self.continue_assembly()

    def _allow_fetching(self) -> None:
        if not (self._target and self._target.is_certified):
            return
        if self._session and not self._session.exchange.abandon_delta():
            self._timers.schedule("fetch", 4 * self._context.timing.hop_seconds, self._allow_fetching)
        else:
            self._target.may_fetch = True
            self.continue_assembly()

    def _compute_checkpoint(self, manifest: Manifest) -> tuple[Checkpoint, bytes]:
        if manifest not in self._checkpoints:
            self._checkpoints.clear()
            learner, chunk_bytes = self._environment.learner, self._context.plan.chunk_bytes
            checkpoint = apply_manifest(learner, self._parent, manifest, self._blobs)
            self._checkpoints[manifest] = checkpoint, compute_weights_root(learner, checkpoint, chunk_bytes)
        return self._checkpoints[manifest]

    def _apply_block(
        self, block: Block, body: Body, manifest: Manifest, on_done: Callable[[AssembledBlock | None], None]
    ) -> None:
        """Compute the checkpoint and `weights_root` of `block`, and sync its data. Gives None if the write fails."""
        context = self._context
        payloads = [self._blobs[digest] for digest in list_part_digests(manifest)]

        def run_job() -> AssembledBlock | StorageError:
            checkpoint, weights_root = self._compute_checkpoint(manifest)
            computed = replace(block, weights_root=weights_root)
            try:
                records = map(msgspec.msgpack.encode, (computed, body, manifest))
                self._environment.store.write_batch({}, [*payloads, *records])
            except StorageError as error:
                return error
            return AssembledBlock(computed, body, manifest, checkpoint)

        def handle_result(result: AssembledBlock | StorageError) -> None:
            if self._timers.is_closed:
                return
            if isinstance(result, StorageError):
                context.report_storage_error(result)
                on_done(None)
            else:
                on_done(result)

        self._environment.jobs.submit_job(JobQueue.MERGING, run_job, handle_result)

    def _handle_applied(self, target: _Target, result: AssembledBlock | None) -> None:
        target.is_applying = False
        if target is not self._target:
            return
        if result is None:
            self._timers.schedule("storage", self._context.timing.latency_seconds / 2, self.continue_assembly)
        elif hash_block(result.block) == target.digest:
            self.assembled = result
            self._report_result(target, result.block)
        elif target.is_certified:
            raise ChainError(self._epoch, "this machine computes other weights than the quorum; run `loom doctor`")
        else:
            self._report_result(target, None)

    def _report_result(self, target: _Target, block: Block | None) -> None:
        callbacks, target.callbacks = target.callbacks, []
        for callback in callbacks:
            callback(block)
