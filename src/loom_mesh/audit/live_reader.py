"""The `RunReader` of the genesis version that nodes run."""

import functools
import logging
from collections.abc import Callable, Mapping
from typing import Any

import msgspec

from loom_mesh.audit.checkpoint_builder import ArchiveCheckpointBuilder
from loom_mesh.audit.entry_verifier import StateVerifier, decode_entry
from loom_mesh.audit.export_certificate import compute_exported_root, create_export_certificate
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.ledger import load_verified_tip
from loom_mesh.audit.light_client import LightClient
from loom_mesh.audit.remote_archive import RemoteArchive
from loom_mesh.audit.summaries import list_credits, summarize_entry, summarize_genesis
from loom_mesh.audit.update_pool import LearnerFactory
from loom_mesh.audit.verify import check_snapshots, find_merging_epoch, replay_update, verify_chain
from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.inherited_credit import InheritedCredit, has_inherited_tasks
from loom_mesh.chain.light_client import CertifiedBlock, can_skip_to_block, decode_parent_state
from loom_mesh.chain.open_credit import list_owned_epochs
from loom_mesh.chain.records import Block, LateProof, LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.signatures import BLS, SignatureScheme
from loom_mesh.errors import ChainError, UnsupportedReadError
from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.weights import view_weights
from loom_mesh.storage.archive import Archive, decode_value
from loom_mesh.stored_runs.interface import (
    BlockRoots,
    CreditView,
    EntrySummary,
    EpochWeights,
    ExportCertificate,
    ProgressTracker,
    RemoteSource,
    ReplayOptions,
    ReplaySummary,
    RunSource,
    TrustedCheckpoint,
)

logger = logging.getLogger(__name__)

LARGE_MESH_NODE_COUNT = 1000  # One step of the light client then takes seconds.


class LiveReader:
    def __init__(self, genesis: Genesis, source: RunSource, scheme: SignatureScheme = BLS) -> None:
        self.genesis, self.source, self.header = genesis, source, summarize_genesis(genesis)
        self.rules = rules = ChainRules(genesis, scheme)
        self.archive: Archive | RemoteArchive = (
            RemoteArchive(rules, self.header, source) if isinstance(source, RemoteSource) else Archive(rules, source)
        )
        self.trusted_checkpoint: TrustedCheckpoint | None = None
        self.recorded_epoch = 0
        self._client: LightClient | None = None
        self._inherited_credit: tuple[list[LateProof], InheritedCredit] | None = None
        self._late_credit: tuple[list[LateProof], ChainState] | None = None  # The finished state with those proofs.

    def decode_entry(self, epoch: int, encoded_entry: bytes) -> EntrySummary:
        return summarize_entry(decode_entry(epoch, encoded_entry))

    def decode_block_roots(self, encoded_block: bytes) -> BlockRoots:
        block = msgspec.msgpack.decode(encoded_block, type=Block)
        return BlockRoots(block.state_root, block.history_root)

    def create_verifier(self, encoded_entry: bytes = b"", encoded_parent_state: bytes = b"") -> StateVerifier:
        if not encoded_entry:
            return StateVerifier(self.rules, self.rules.create_initial_state())
        if (entry := decode_value(encoded_entry, LedgerEntry)) is None:
            raise ChainError(0, "the block or its certificate is malformed")
        return StateVerifier(self.rules, decode_parent_state(entry.block, encoded_parent_state))

    def decode_weights(self, epoch: int, block_hash: bytes, tensors: Mapping[str, Any]) -> EpochWeights:
        def create_certificate() -> ExportCertificate | None:
            if not (epoch or self.genesis.predecessor):  # The run id of a successor certifies its first weights.
                return None
            return create_export_certificate(self.genesis, Checkpoint(epoch, tensors), block_hash.hex())

        return EpochWeights(block_hash, view_weights(self.genesis.config.model, tensors), create_certificate)

    def compute_exported_root(self, certificate: ExportCertificate, weights: Mapping[str, FloatArray]) -> bytes:
        return compute_exported_root(self.genesis, certificate, weights)

    def read_first_epoch(self) -> int:
        return self.archive.read_first_epoch() if isinstance(self.archive, Archive) else 0

    def read_latest_epoch(self) -> int:
        return self.archive.read_latest_epoch()

    def read_entry(self, epoch: int) -> EntrySummary:
        return summarize_entry(self.archive.read_entry(epoch))

    def read_state(self, epoch: int) -> ChainState:
        return self._get_stored_archive().read_state(epoch)

    def resume_verifier(self, epoch: int) -> StateVerifier:
        return StateVerifier(self.rules, self._get_stored_archive().read_nearest_state(epoch))

    def read_encoded_state(self, epoch: int) -> bytes:
        return self.read_state(epoch).encode_fields()

    def read_encoded_late_proofs(self) -> bytes:
        return msgspec.msgpack.encode(self.archive.read_late_proofs())

    def read_credits(self, epoch: int) -> list[CreditView]:
        return list_credits(self.add_late_credit(self.read_state(epoch)))

    def add_late_credit(self, state: ChainState) -> ChainState:
        """Credit the source's proofs that no block holds: inherited ones, and those since the end of the run."""
        if not state.is_finished:
            return self._add_inherited_credit(state)
        proofs, cached = self.archive.read_late_proofs(), self._late_credit
        if cached is None or (cached[0], cached[1].block_hash) != (proofs, state.block_hash):
            cached = self._late_credit = proofs, self.rules.apply_late_proofs(state, proofs)[0]
        return cached[1]

    def _add_inherited_credit(self, state: ChainState) -> ChainState:
        if not (has_inherited_tasks(state) and (proofs := self.archive.read_late_proofs())):
            return state
        if (cached := self._inherited_credit) is None or cached[0] != proofs:
            read_state = self.read_state if isinstance(self.archive, Archive) else self.verify_state
            latest = read_state(max(state.epoch, self.archive.read_latest_epoch()))
            # The proofs that no block of a finished run holds count only in its last epoch.
            end_proofs = set(self.rules.apply_late_proofs(latest, proofs)[1] if latest.is_finished else ())
            credit = InheritedCredit(self.rules, (proof for proof in proofs if proof not in end_proofs))
            cached = self._inherited_credit = proofs, credit
        return cached[1].add_credit(state)

    def create_checkpoint_builder(self, options: ReplayOptions) -> ArchiveCheckpointBuilder:
        return ArchiveCheckpointBuilder(self._get_stored_archive(), self.bind_learner(options))

    @property
    def verified_epoch(self) -> int:
        return self._get_client().verified_epoch

    def trust_checkpoint(self, checkpoint: TrustedCheckpoint) -> None:
        self.trusted_checkpoint = self.archive.trusted_checkpoint = checkpoint
        self._client = None

    def can_skip_to_epoch(self, epoch: int) -> bool:
        entry, initial_state = self.archive.read_entry(epoch), self.rules.create_initial_state()
        parent = self.archive.read_parent_state(entry.block)
        return can_skip_to_block(self.rules, initial_state, parent, CertifiedBlock(entry.block, entry.certificate))

    def verify_epoch(self, epoch: int) -> EntrySummary | None:
        client = self._get_client()  # It checks the trusted checkpoint, also for epoch 0.
        return summarize_entry(client.read_epoch(epoch).entry) if epoch else None

    def verify_state(self, epoch: int) -> ChainState:
        return self._get_client().read_state(epoch)

    def verify_credits(self, epoch: int, has_late_proofs: bool = True) -> list[CreditView]:
        state = self.verify_state(epoch)
        return list_credits(self.add_late_credit(state) if has_late_proofs else self._add_inherited_credit(state))

    def verify_admission_ids(self, epoch: int) -> dict[str, str]:
        """By key hash, both in hexadecimal."""
        accounts = list_all_accounts(self.verify_state(epoch))
        return {account.key_hash.hex(): account.admission_id.hex() for account in accounts}

    def count_unproved_members(self, epoch: int) -> int:
        """Return how many present or former members of a finished run have tasks without a proof."""
        state = self.add_late_credit(self.verify_state(epoch))
        accounts = (item for item in list_all_accounts(state) if state.is_finished and not item.is_banned)
        return sum(any(list_owned_epochs(row, item.key_hash) for row in state.open_tasks) for item in accounts)

    def find_merging_epoch(self, epoch: int, group: int) -> int:
        """Return the epoch of the merged update that holds this one, or else `epoch`."""
        is_merged = group in self.read_entry(epoch).merged_groups
        return epoch if is_merged else find_merging_epoch(self.archive, epoch, group)

    def load_weights(self, epoch: int, options: ReplayOptions, track_progress: ProgressTracker) -> EpochWeights:
        tip = load_verified_tip(self.archive, self.bind_learner(options)(), epoch, track_progress)
        return self.decode_weights(epoch, tip.state.block_hash, tip.checkpoint.tensors)

    def replay_epochs(
        self, last_epoch: int, options: ReplayOptions, worker_count: int, on_epoch: Callable[[int], object]
    ) -> ReplaySummary:
        if isinstance(self.archive, Archive):
            check_snapshots(self.archive, last_epoch)
        result = verify_chain(
            self.archive,
            self.bind_learner(options),
            last_epoch=last_epoch,
            worker_count=worker_count,
            on_epoch=on_epoch,
        )
        if failures := result.failures:
            reason = "; ".join(failure.reason for failure in failures)
            raise (failures[0].group is None and result.record_error) or ChainError(failures[0].epoch, reason)
        return ReplaySummary(result.last_hash, result.update_count, result.slice_count)

    def replay_update(
        self, epoch: int, group: int, options: ReplayOptions, worker_count: int, track_progress: ProgressTracker
    ) -> bytes:
        expected, replayed = replay_update(
            self.archive,
            self.bind_learner(options),
            epoch,
            group,
            worker_count=worker_count,
            track_progress=track_progress,
        )
        if replayed != expected:
            raise ChainError(epoch, f"group {group} replays to {replayed.hex()}, but the chain has {expected.hex()}")
        return replayed

    def bind_learner(self, options: ReplayOptions) -> LearnerFactory:
        config = msgspec.structs.replace(self.genesis.config, data=options.moved_data or self.genesis.config.data)
        machine = options.device, options.thread_count, options.cache_directory, options.outage_timeout_seconds
        return functools.partial(create_learner, config, options.data_location, *machine)

    def _get_client(self) -> LightClient:
        node_count = max(len(self.genesis.members), self.genesis.config.mesh.expected_node_count or 0)
        if self._client is None and node_count >= LARGE_MESH_NODE_COUNT:
            logger.warning("verifying the chain of about %d nodes", node_count)
        self._client = self._client or LightClient(self.archive)
        return self._client

    def _get_stored_archive(self) -> Archive:
        if not isinstance(self.archive, Archive):
            raise UnsupportedReadError("this read requires a store as its source")
        return self.archive
