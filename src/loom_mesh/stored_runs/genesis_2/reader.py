"""The `RunReader` of genesis version 2. It has no state roots, so each verification starts at the genesis."""

from collections.abc import Callable, Mapping
from typing import Any, NoReturn

import msgspec

from loom_mesh.crypto.signatures import BLS, SignatureScheme
from loom_mesh.errors import ChainError, UnsupportedReadError
from loom_mesh.exact.interface import FloatArray
from loom_mesh.stored_runs.environment import convert_data_config, convert_model_config
from loom_mesh.stored_runs.genesis_2 import records
from loom_mesh.stored_runs.genesis_2.ledger import Ledger
from loom_mesh.stored_runs.genesis_2.released_run import ReleasedReplayer, ReleasedRun
from loom_mesh.stored_runs.genesis_2.remote_run import RemoteReleasedRun
from loom_mesh.stored_runs.genesis_4.chain.bitmaps import decode_mask
from loom_mesh.stored_runs.genesis_4.chain.records import hash_public_key
from loom_mesh.stored_runs.genesis_4.storage.archive import decode_value
from loom_mesh.stored_runs.genesis_4.storage.layout import STATES_PER_SEGMENT
from loom_mesh.stored_runs.interface import (
    CreditView,
    EntrySummary,
    EpochWeights,
    ExportCertificate,
    ProgressTracker,
    RemoteSource,
    ReplayOptions,
    ReplaySummary,
    RunHeader,
    RunSource,
    TrustedCheckpoint,
)

MAX_BYTES_WITHOUT_BODY = 1 << 17  # Of an entry. Its manifest has a few digests for each of up to 256 slices.


def _reject_read(subject: str) -> NoReturn:
    raise UnsupportedReadError(f"a run of genesis version 2 has no {subject}")


def _decode_entry(epoch: int, encoded_entry: bytes) -> records.LedgerEntry:
    entry = decode_value(encoded_entry, records.LedgerEntry)
    if entry is None or entry.block.epoch != epoch or entry.certificate.digest != records.hash_record(entry.block):
        raise ChainError(epoch, "the block or its certificate is malformed")
    if not records.has_valid_digests(entry):
        raise ChainError(epoch, "the body or manifest does not match its digest in the block")
    return entry


def _summarize_entry(entry: records.LedgerEntry) -> EntrySummary:
    block, certificate, slices = entry.block, entry.certificate, list(filter(None, entry.manifest))
    masks = [decode_mask(item.contributors) for item in slices]
    groups = range(max(masks, default=0).bit_length())
    return EntrySummary(
        epoch=block.epoch,
        block_hash=records.hash_record(block),
        parent_hash=block.parent_hash,
        weights_root=block.weights_root,
        state_root=b"",
        history_root=b"",
        part_digests=tuple(digest for item in slices for digest in item.digests),
        merged_groups=tuple(group for group in groups if any(mask >> group & 1 for mask in masks)),
        view=certificate.topic[2],
        signer_mask=decode_mask(certificate.aggregate[0]),
        signature=certificate.aggregate[1],
        encoded_block=msgspec.msgpack.encode(block),
        encoded_entry=msgspec.msgpack.encode(entry),
    )


class _LedgerVerifier(Ledger):
    history_peaks: tuple[bytes, ...] = ()

    def append_entry(self, encoded_entry: bytes, checks_certificate: bool = True) -> EntrySummary:
        entry = _decode_entry(self.epoch + 1, encoded_entry)
        if checks_certificate or entry.block.parent_hash != self.block_hash:
            self.verify_entry(entry)
        self.apply_entry(entry)
        return _summarize_entry(entry)

    def encode_state(self) -> NoReturn:
        _reject_read("encoded states")


class Genesis2Reader:
    def __init__(self, genesis: records.Genesis, source: RunSource, scheme: SignatureScheme = BLS) -> None:
        """The ledger always verifies BLS signatures."""
        self.genesis = genesis = records.reset_unhashed_fields(genesis)
        self.source, config, plan = source, genesis.config, genesis.plan
        self.run = (
            RemoteReleasedRun(genesis, source) if isinstance(source, RemoteSource) else ReleasedRun(genesis, source)
        )
        self.trusted_checkpoint: TrustedCheckpoint | None = None
        self.recorded_epoch = self.verified_epoch = 0
        self.header = RunHeader(
            run_id=genesis.run_id,
            version=genesis.version,
            model=convert_model_config(config.model),
            data=convert_data_config(config.data),
            group_count=plan.group_count,
            chunk_bytes=plan.chunk_bytes,
            part_bytes=plan.delta_part_bytes,
            max_entry_bytes=plan.body_bytes + MAX_BYTES_WITHOUT_BODY,
            snapshot_interval_epochs=config.mesh.snapshot_interval_epochs,
            segment_epochs=STATES_PER_SEGMENT * config.mesh.snapshot_interval_epochs,
            has_state_roots=False,
        )

    def decode_entry(self, epoch: int, encoded_entry: bytes) -> EntrySummary:
        return _summarize_entry(_decode_entry(epoch, encoded_entry))

    def decode_block_roots(self, encoded_block: bytes) -> NoReturn:
        _reject_read("state roots")

    def create_verifier(self, encoded_entry: bytes = b"", encoded_parent_state: bytes = b"") -> _LedgerVerifier:
        return _reject_read("state roots") if encoded_entry else _LedgerVerifier(self.genesis)

    def decode_weights(self, epoch: int, block_hash: bytes, tensors: Mapping[str, Any]) -> NoReturn:
        _reject_read("checkpoint files")

    def compute_exported_root(self, certificate: ExportCertificate, weights: Mapping[str, FloatArray]) -> NoReturn:
        _reject_read("export certificates")

    def read_first_epoch(self) -> int:
        return 0

    def read_latest_epoch(self) -> int:
        return self.run.read_latest_epoch()

    def read_entry(self, epoch: int) -> EntrySummary:
        return _summarize_entry(self.run.read_entry(epoch))

    def resume_verifier(self, epoch: int) -> NoReturn:
        _reject_read("encoded states")

    def read_encoded_state(self, epoch: int) -> NoReturn:
        _reject_read("encoded states")

    def read_encoded_late_proofs(self) -> NoReturn:
        _reject_read("late proofs")

    def read_credits(self, epoch: int) -> NoReturn:
        _reject_read("stored credit; `loom credits` computes it from the entries")

    def create_checkpoint_builder(self, options: ReplayOptions) -> NoReturn:
        _reject_read("checkpoint files; `loom export` computes its weights from the deltas")

    def trust_checkpoint(self, checkpoint: TrustedCheckpoint) -> None:
        epoch, block_hash = checkpoint
        if self.run.load_ledger(epoch).block_hash != block_hash:
            raise ChainError(epoch, f"the hash is not {block_hash.hex()}")
        self.trusted_checkpoint, self.verified_epoch = checkpoint, max(epoch, self.verified_epoch)

    def can_skip_to_epoch(self, epoch: int) -> bool:
        return False

    def verify_epoch(self, epoch: int) -> EntrySummary | None:
        if not epoch:
            return None
        ledger = self.run.load_ledger(epoch - 1)
        ledger.verify_entry(entry := self.run.read_entry(epoch))
        self.verified_epoch = max(epoch, self.verified_epoch)
        return _summarize_entry(entry)

    def verify_credits(self, epoch: int, has_late_proofs: bool = True) -> list[CreditView]:
        ledger, nodes = self.run.load_ledger(epoch), []
        registry = set(ledger.registry)
        for node_id, account in enumerate(ledger.accounts):
            (key, _, name), flags = account.identity, (node_id in registry, node_id in ledger.banned)
            nodes.append(CreditView(node_id, name, key.hex(), account.credit, *flags, hash_public_key(key).hex()))
        return nodes

    def load_weights(self, epoch: int, options: ReplayOptions, track_progress: ProgressTracker) -> EpochWeights:
        weights = ReleasedReplayer(self.run, options).load_weights(epoch)
        return EpochWeights(self.run.load_ledger(epoch).block_hash, weights, lambda: None)

    def replay_epochs(
        self, last_epoch: int, options: ReplayOptions, worker_count: int, on_epoch: Callable[[int], object]
    ) -> ReplaySummary:
        block_hash, update_count, slice_count = self.header.run_id, 0, 0
        for epoch, item in enumerate(ReleasedReplayer(self.run, options).replay_epochs(last_epoch), 1):
            block_hash = item.block_hash
            update_count += item.update_count
            slice_count += item.slice_count
            on_epoch(epoch)
        return ReplaySummary(block_hash, update_count, slice_count)

    def replay_update(
        self, epoch: int, group: int, options: ReplayOptions, worker_count: int, track_progress: ProgressTracker
    ) -> NoReturn:
        _reject_read("replay of single updates; `loom verify` replays it")
