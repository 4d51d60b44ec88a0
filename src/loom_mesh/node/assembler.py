"""Turns blocks of one epoch into checkpoints: gathers their data, applies the delta, compares the hash and syncs."""

import functools
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.assignment import NO_RESULTS, claims_no_delta
from loom_mesh.chain.beacon import build_beacon_message
from loom_mesh.chain.checkpoints import Tip, adopt_weights, apply_manifest
from loom_mesh.chain.records import (
    AdoptWeights,
    Block,
    Body,
    Certificate,
    LedgerEntry,
    Manifest,
    hash_block,
    list_part_digests,
)
from loom_mesh.chain.thresholds import FIRST_EMPTY_VIEW, has_leader
from loom_mesh.chain.transition import hash_body, hash_manifest
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.network.messages import BlockTemplate
from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.overlay.bodies import BodyTransfer
from loom_mesh.overlay.effects import Outbox, StorageFailed
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.fetcher import BlobFetcher

BLOCK_BYTES = 400
EMPTY_DELTA_TRANSFER_COUNT = 3  # A refused block without a delta must not get votes before the third leader's does.

BlockCallback = Callable[[Block | None], None]
Result = TypeVar("Result")


class _AdoptedWeightsError(Exception):
    """The store neither holds the checkpoint that the block adopts, nor the deltas that reproduce it."""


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
        local: LocalState,
        outbox: Outbox,
        environment: Environment,
        parent: Tip,
        exchange: EpochExchange | None,
        fetcher: BlobFetcher,
        bodies: BodyTransfer,
        provide_body: Callable[[int, int], Body],
    ) -> None:
        self._local, self._outbox, self._environment, self._parent = local, outbox, environment, parent
        self._exchange, self._fetcher, self._bodies, self._provide_body = exchange, fetcher, bodies, provide_body
        self._epoch = parent.state.epoch + 1
        self._timers = Timers(outbox)
        self._blobs: dict[bytes, bytes] = {}
        self._target: _Target | None = None
        self._template: BlockTemplate | None = None  # Until its block is derived.
        self._on_derived: Callable[[Block], None] | None = None
        self._checkpoints: dict[Manifest, tuple[Checkpoint, bytes]] = {}  # The latest one; only jobs use it.
        self.assembled: AssembledBlock | None = None
        self.missing_adoption: AdoptWeights | None = None  # Set while jobs wait for the weights that the block adopts.

    def close(self) -> None:
        self._timers.close()
        self._fetcher.cancel_fetches(self._handle_blob)
        self._target = self.assembled = None
        self._outbox.submit_job(JobQueue.MERGING, self._checkpoints.clear, lambda _: None)

    def add_entry(self, entry: LedgerEntry) -> None:
        for value in (entry.block, entry.body, entry.manifest):
            self._add_value(value)
        self.continue_assembly()

    def add_block(self, block: Block) -> None:
        self._add_value(block)
        self.continue_assembly()

    def apply_held_delta(self, on_applied: Callable[[], None]) -> None:
        job, start_time = functools.partial(self._compute_checkpoint, self._get_held_delta()[1]), self._outbox.time()

        def handle_result(_: object) -> None:
            self._outbox.record_event("applied", epoch=self._epoch, seconds=self._outbox.time() - start_time)
            on_applied()

        self._submit_job(job, handle_result)

    def build_block(self, view: int, is_empty: bool, on_built: Callable[[Block], None]) -> None:
        body: Body = ()
        signature = b""
        versions, manifest = (b"", ()) if is_empty else self._get_held_delta()
        if has_leader(view):
            exchange = self._exchange
            if view >= FIRST_EMPTY_VIEW and exchange and exchange.assignment.has_task and not exchange.has_result():
                versions = NO_RESULTS
            body = self._provide_body(self._epoch, view)
            signature = self._local.key.sign_message(build_beacon_message(self._local.run_id, self._epoch))
        block = self._create_block(view, signature, body, versions, manifest)

        def handle_result(result: AssembledBlock | None) -> None:
            if result and not (self._target and self._target.is_certified):
                self.assembled = result
                on_built(result.block)
            if result:
                self.add_block(result.block)

        self._apply_block(block, body, manifest, handle_result)

    def derive_block(self, template: BlockTemplate, on_derived: Callable[[Block], None]) -> None:
        self._template, self._on_derived = template, on_derived
        self.continue_assembly()

    def _continue_derivation(self, template: BlockTemplate, exchange: EpochExchange) -> None:
        missing = {output: b"" for output, is_held in exchange.list_omitted_outputs({}).items() if not is_held}
        is_certified = bool(self._target and self._target.is_certified)
        if is_certified:
            exchange.request_slices(missing, is_overdue=True)
        body = self._bodies.find_body(template.body_digest)
        # A proposal without late parts takes precedence over the block with them.
        may_be_proposed = exchange.is_awaiting_proposal() or (exchange.late_outputs and self._target)
        is_due = exchange.is_delta_ready and (is_certified or not may_be_proposed)
        if body is not None and self._on_derived and is_due and not missing:
            versions, manifest = self._get_held_delta()
            on_derived, self._on_derived = self._on_derived, None

            def handle_result(result: AssembledBlock | None) -> None:
                self._template = None
                if result:
                    self._add_value(result.block)
                    if self._target is None or self._target.digest == hash_block(result.block):
                        self.assembled = result
                    on_derived(result.block)
                self.continue_assembly()

            block = self._create_block(0, template.beacon_signature, body, versions, manifest)
            self._apply_block(block, body, manifest, handle_result)

    def check_proposed_block(self, block: Block, on_checked: BlockCallback) -> None:
        self._set_target(hash_block(block)).callbacks.append(on_checked)
        self.continue_assembly()

    def fetch_certified_block(self, certificate: Certificate, on_fetched: BlockCallback) -> None:
        target = self._set_target(certificate.digest)
        target.is_certified = True
        target.callbacks.append(on_fetched)
        delay = self._exchange.estimate_transfer_seconds() if self._exchange else 0
        self._timers.schedule("fetch", delay, self.allow_fetching)
        self.continue_assembly()

    def continue_assembly(self) -> None:
        """Call when data has arrived."""
        if self._template and self._exchange:
            self._continue_derivation(self._template, self._exchange)
        target = self._target
        if target is None or target.is_applying or not target.callbacks:
            return
        if self.assembled and hash_block(self.assembled.block) == target.digest:
            self._report_result(target, self.assembled.block)
            return
        may_fetch = target.may_fetch or not (self._template and self._exchange)
        if (encoded := self._get_blob(target.digest, BLOCK_BYTES, may_fetch)) is None:
            return
        block = msgspec.msgpack.decode(encoded, type=Block)
        exchange = self._exchange
        versions = b"" if block.slices == NO_RESULTS and block.view >= FIRST_EMPTY_VIEW else block.slices
        named = exchange.parse_versions(versions) if exchange else None
        if exchange and not target.is_certified and not self._check_omissions(target, block, exchange, named):
            return
        if content := self._gather_content(target, block, named):
            target.is_applying = True
            self._apply_block(block, *content, functools.partial(self._handle_applied, target))
        elif exchange:
            is_overdue = target.is_certified or block.view > 0
            exchange.request_slices(named or {}, is_overdue)
            if self._bodies.find_body(block.body_digest) is None:
                refuse = functools.partial(self._refuse_withheld_body, target, block)
                self._timers.schedule(block.body_digest, self._bodies.estimate_timeout_seconds(), refuse)

    def _refuse_withheld_body(self, target: _Target, block: Block) -> None:
        """The view need not last as long as a delta may take. If the body still arrives, the node can vote."""
        if not target.is_certified and self._bodies.find_body(block.body_digest) is None:
            for callback in list(target.callbacks):
                callback(None)

    def _check_omissions(
        self, target: _Target, block: Block, exchange: EpochExchange, named: dict[int, bytes] | None
    ) -> bool:
        """In view 0, a leader may leave out only parts that have missed their deadline here too, or nearly.

        The same holds for a block that claims that no delta exists, since it resets every residual.
        """
        is_exempt = target.is_tolerated or (block.view > 0 if named else not claims_no_delta(block))
        omitted = {} if named is None or is_exempt else exchange.list_omitted_outputs(named)
        omitted = {output: is_held for output, is_held in omitted.items() if output not in exchange.late_outputs}
        if named is None or any(omitted.values()):
            if named is not None:  # If the view has not ended after this delay, too few nodes refused.
                tolerate = functools.partial(self._tolerate_block, target, target.callbacks)
                seconds = (1 if named else EMPTY_DELTA_TRANSFER_COUNT) * exchange.estimate_transfer_seconds()
                self._timers.schedule(target.digest, seconds, tolerate)
            self._report_result(target, None)
            return False
        return not omitted or exchange.is_delta_ready

    def _create_block(
        self, view: int, beacon_signature: bytes, body: Body, versions: bytes, manifest: Manifest
    ) -> Block:
        return Block(
            epoch=self._epoch,
            view=view,
            parent_hash=self._parent.state.block_hash,
            beacon_signature=beacon_signature,
            body_digest=hash_body(body),
            slices=versions,
            manifest_digest=hash_manifest(manifest),
            weights_root=b"",
            state_root=self._parent.state.state_root,
            history_root=self._parent.state.history_root,
        )

    def _tolerate_block(self, target: _Target, callbacks: list[BlockCallback]) -> None:
        target.is_tolerated = True
        target.callbacks += callbacks
        self.continue_assembly()

    def _gather_content(
        self, target: _Target, block: Block, named: dict[int, bytes] | None
    ) -> tuple[Body, Manifest] | None:
        """Without a certificate, only attested slices and the body of a leader's outline qualify."""
        plan = self._local.plan
        body = self._bodies.find_body(block.body_digest)
        if body is None:
            may_fetch = target.may_fetch or not self._bodies.has_outline(block.body_digest)  # Nothing else supplies it.
            encoded = target.is_certified and self._get_blob(block.body_digest, plan.body_bytes, may_fetch)
            body = msgspec.msgpack.decode(encoded, type=Body) if encoded else None
        manifest = self._collect_slices(named or {})
        if manifest is None or hash_manifest(manifest) != block.manifest_digest:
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

    def _collect_slices(self, named: dict[int, bytes]) -> Manifest | None:
        slices = self._exchange.find_slices(named) if self._exchange else []
        self._blobs.update((item.entry.digest, item.payload) for item in slices or ())
        return None if slices is None else tuple(item.entry for item in slices)

    def _get_held_delta(self) -> tuple[bytes, Manifest]:
        if self._exchange is None:
            return b"", ()
        versions = self._exchange.get_held_versions()
        return versions, self._collect_slices(self._exchange.parse_versions(versions) or {}) or ()

    def _get_blob(self, digest: bytes, size: int, may_fetch: bool) -> bytes | None:
        if digest not in self._blobs:
            if (blob := self._environment.store.read_blob(digest)) is not None:
                self._blobs[digest] = blob
            elif may_fetch:
                self._fetcher.fetch_blob(digest, size, self._handle_blob)
        return self._blobs.get(digest)

    def _handle_blob(self, digest: bytes) -> None:
        self.continue_assembly()

    def allow_fetching(self) -> None:
        """Stop waiting for the exchange."""
        if self._target and self._target.is_certified:
            self._target.may_fetch = True
            self.continue_assembly()

    def _compute_checkpoint(self, manifest: Manifest) -> tuple[Checkpoint, bytes]:
        if manifest not in self._checkpoints:
            self._checkpoints.clear()
            learner = self._environment.learner
            checkpoint = apply_manifest(
                learner, adopt_weights(self._parent, self._read_adopted_checkpoint), manifest, self._blobs
            )
            self._checkpoints[manifest] = checkpoint, self._local.rules.hash_checkpoint(learner, checkpoint)
        return self._checkpoints[manifest]

    def _read_adopted_checkpoint(self, change: AdoptWeights) -> Checkpoint:
        try:
            return Archive(self._local.rules, self._environment.store).read_adopted_checkpoint(
                self._environment.learner, change
            )
        except ChainError as error:
            raise _AdoptedWeightsError from error

    def _submit_job(self, job: Callable[[], Result], on_done: Callable[[Result], None]) -> None:
        """A job that lacks its input runs again until `close`, which a later snapshot may cause."""

        def run_job() -> Callable[[], None]:
            try:
                return functools.partial(handle_result, job())
            except _AdoptedWeightsError:
                return schedule_retry
            except (DataError, DataUnavailableError):
                if not self._timers.is_closed:
                    raise
                return lambda: None

        def handle_result(result: Result) -> None:
            self.missing_adoption = None
            on_done(result)

        def schedule_retry() -> None:
            self.missing_adoption = self._parent.state.assignments[0].adoption
            self._timers.schedule(job, self._local.timing.epoch_seconds, lambda: self._submit_job(job, on_done))

        self._outbox.submit_job(JobQueue.MERGING, run_job, lambda handle_outcome: handle_outcome())

    def _apply_block(
        self, block: Block, body: Body, manifest: Manifest, on_done: Callable[[AssembledBlock | None], None]
    ) -> None:
        """Compute the checkpoint and `weights_root` of `block`, and sync its data. Gives None if the write fails."""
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
                self._outbox.emit(StorageFailed(result))
                on_done(None)
            else:
                on_done(result)

        self._submit_job(run_job, handle_result)

    def _handle_applied(self, target: _Target, result: AssembledBlock | None) -> None:
        target.is_applying = False
        if target is not self._target:
            return
        if result is None:
            self._timers.schedule("storage", self._local.timing.epoch_seconds, self.continue_assembly)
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
