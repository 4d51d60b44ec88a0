"""`RunReader`, which reads a run of any genesis version, and the version-neutral values that it returns."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple, Protocol, TypeAlias, TypeVar

import msgspec
from msgspec import UNSET, Struct, UnsetType

from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import DataLocations
from loom_mesh.learning.data.tokenizer_proof import TokenizerProof
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.storage.interface import Store

# Receives a description and the epochs to process, and yields those epochs.
ProgressTracker: TypeAlias = Callable[[str, range], Iterable[int]]
TrustedCheckpoint: TypeAlias = tuple[int, bytes]  # An epoch and its hash, which the caller knows to be final.

Value = TypeVar("Value")
Tip = TypeVar("Tip")


class RunLink(NamedTuple):
    """The end of the run that a successor continues."""

    run_id: bytes
    epoch: int
    block_hash: bytes
    weights_root: bytes  # Of the successor's checkpoint 0.
    has_adoption: bool  # Those weights are not the weights of `epoch`.
    account_count: int
    encoded_late_proofs: bytes  # A MessagePack array of the proofs that the successor's accounts include.


class RunHeader(NamedTuple):
    run_id: bytes
    version: int
    model: ModelConfig
    data: DataConfig
    group_count: int
    chunk_bytes: int  # Of a snapshot.
    part_bytes: int  # The maximum for a blob of a delta.
    max_entry_bytes: int
    snapshot_interval_epochs: int
    segment_epochs: int  # Nodes hold old epochs in these units. With state roots, they store the state before each.
    checkpoint_bytes: int = 0  # 0 if nodes serve no checkpoint file of the run.
    worker_bytes: int = 0  # The memory of one replaying process. 0 if the replay uses no workers.
    has_state_roots: bool = True  # Otherwise entries verify only in order from the genesis.
    is_finished: bool = False  # The predecessor had finished, so the run never gets a block.
    predecessor: RunLink | None = None
    ancestor_run_ids: tuple[bytes, ...] = ()  # The latest first.


class EntrySummary(NamedTuple):
    epoch: int
    block_hash: bytes  # The digest of `encoded_block`.
    parent_hash: bytes
    weights_root: bytes
    state_root: bytes  # Of the parent state. Empty without `RunHeader.has_state_roots`, like `history_root`.
    history_root: bytes  # The hash of the peaks of the mountain range over the earlier block hashes.
    part_digests: tuple[bytes, ...]  # The blobs of the delta.
    merged_groups: tuple[int, ...]
    view: int  # Of the certificate.
    signer_mask: int
    signature: bytes
    encoded_block: bytes
    encoded_entry: bytes  # The value of the record `entry/<epoch>`.


class BlockRoots(NamedTuple):
    state_root: bytes
    history_root: bytes


class CreditView(Struct, frozen=True):
    """The chain keeps only the `key_hash` of an expired account, so its `name` and `public_key` are empty."""

    node_id: int | None
    name: str  # Chosen by the node, and not unique.
    public_key: str
    credit: int
    is_registered: bool
    is_banned: bool
    key_hash: str


class ExportCertificate(Struct, frozen=True, forbid_unknown_fields=True):
    run_id: str
    epoch: Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
    hash: str
    units: bytes  # The grid of each row of the weights, as float32.
    # Per chunk of the checkpoint: its digest if it holds no weights, and otherwise its other bytes.
    remainders: tuple[bytes, ...]
    version: Literal[1] = 1
    tokenizer_proof: TokenizerProof | UnsetType = UNSET  # Of a run on shards. Release 0.2.0 wrote none.


class EpochWeights(NamedTuple):
    block_hash: bytes
    weights: Mapping[str, FloatArray]
    create_certificate: Callable[[], ExportCertificate | None]  # None if no block or genesis certifies them.


class ReplayOptions(NamedTuple):
    data_location: DataLocations = None
    device: str = "auto"
    thread_count: int | None = None
    cache_directory: Path | None = None
    outage_timeout_seconds: float = 0.0
    moved_data: DataConfig | None = None  # Replaces the data of the genesis, whose content it must have.


class ReplaySummary(NamedTuple):
    block_hash: bytes  # Of the last epoch.
    update_count: int
    slice_count: int


class LedgerPage(Struct, frozen=True):
    last_epoch: int  # Of the run.
    entries: tuple[msgspec.Raw, ...]  # From the requested epoch.


class RemoteSource(ABC):
    """A node's API. Only parts and checkpoints are verified. A failed request raises OSError."""

    @abstractmethod
    def fetch_latest_epoch(self) -> int: ...

    @abstractmethod
    def fetch_entry(self, epoch: int) -> bytes: ...

    @abstractmethod
    def fetch_ledger_page(self, first_epoch: int) -> LedgerPage:
        """The page of epoch 0 has no entries."""

    @abstractmethod
    def fetch_state(self, epoch: int) -> bytes: ...

    @abstractmethod
    def fetch_history_path(self, epoch: int) -> list[bytes]: ...

    @abstractmethod
    def fetch_late_proofs(self) -> bytes: ...

    @abstractmethod
    def fetch_part(self, epoch: int, digest: bytes, max_bytes: int) -> bytes: ...

    @abstractmethod
    def download_checkpoint(self, header: RunHeader, epoch: int, weights_root: bytes, path: Path) -> None:
        """Create `path` only if the download hashes to `weights_root`. A repeated call resumes an interrupted one."""


RunSource: TypeAlias = Store | RemoteSource


class EntryVerifier(Protocol):
    """A chain state that advances by one entry at a time."""

    @property
    def epoch(self) -> int: ...

    @property
    def block_hash(self) -> bytes: ...

    @property
    def history_peaks(self) -> tuple[bytes, ...]:
        """Empty without `RunHeader.has_state_roots`."""

    def append_entry(self, encoded_entry: bytes, checks_certificate: bool = True) -> EntrySummary:
        """Raise ChainError, and keep the state, unless the entry is the certified successor of the state."""

    def encode_state(self) -> bytes:
        """Return the value of the record `state/<epoch>`."""


class CheckpointBuilder(Protocol[Tip]):
    """Rebuilds checkpoints from a trusted store in short steps. A tip is the opaque state and weights of one epoch."""

    def get_epoch(self, tip: Tip) -> int: ...

    def get_adopted_epoch(self, tip: Tip) -> int | None:
        """Return the epoch whose weights the next block adopts."""

    def read_nearest_snapshot(self, epoch: int) -> Tip: ...

    def skip_replaced_weights(self, tip: Tip, epoch: int) -> Tip:
        """Move `tip` to the block before the last adoption up to `epoch`. Only `advance_tip` may use the result."""

    def advance_tip(self, tip: Tip, adopted: Tip | None) -> Tip: ...

    def serialize_checkpoint(self, tip: Tip) -> Iterator[bytes | memoryview]: ...

    def restore_deltas(self, is_cancelled: Callable[[], bool]) -> Iterator[int]:
        """After each task or delta, yield the epoch up to which all deltas are stored. Raises ChainError at the end."""


class RunReader(Protocol):
    """Methods raise ChainError for invalid or missing data, and UnsupportedReadError for what a format lacks."""

    source: RunSource
    trusted_checkpoint: TrustedCheckpoint | None  # Set by `trust_checkpoint`.
    recorded_epoch: int  # The caller sets it if the files beside a store show a later finalized epoch than its own.

    @property
    def header(self) -> RunHeader: ...

    @property
    def genesis(self) -> Any:
        """The structure that `genesis.json` encodes. Its fields depend on the version."""

    # These methods do not use the source.

    def decode_entry(self, epoch: int, encoded_entry: bytes) -> EntrySummary:
        """Check that the block of `epoch` hashes the body and the manifest. The certificate is not verified."""

    def decode_block_roots(self, encoded_block: bytes) -> BlockRoots:
        """The caller has verified the hash of the block."""

    def create_verifier(self, encoded_entry: bytes = b"", encoded_parent_state: bytes = b"") -> EntryVerifier:
        """Start at the genesis, or at the parent state that an entry with a trusted block hash commits to."""

    def decode_weights(self, epoch: int, block_hash: bytes, tensors: Mapping[str, Any]) -> EpochWeights:
        """`tensors` are those of a verified checkpoint file."""

    def compute_exported_root(self, certificate: ExportCertificate, weights: Mapping[str, FloatArray]) -> bytes:
        """Return the `weights_root` of the checkpoint with `weights`. Raises ValueError if no checkpoint has them."""

    # These methods trust the source.

    def read_first_epoch(self) -> int:
        """Return the epoch to which the store's node last skipped. Earlier entries are stored only in part."""

    def read_latest_epoch(self) -> int: ...

    def read_entry(self, epoch: int) -> EntrySummary: ...

    def resume_verifier(self, epoch: int) -> EntryVerifier:
        """Start at `epoch`, or before the first entry of its segment that the store lacks."""

    def read_encoded_state(self, epoch: int) -> bytes:
        """The source must be a store, as for the next three methods."""

    def read_encoded_late_proofs(self) -> bytes: ...

    def read_credits(self, epoch: int) -> list[CreditView]:
        """The last epoch of a finished run includes the late proofs."""

    def create_checkpoint_builder(self, options: ReplayOptions) -> CheckpointBuilder[Any]:
        """It opens the training data at its first step."""

    # These methods verify the source.

    @property
    def verified_epoch(self) -> int:
        """The latest epoch that the reader has verified so far."""

    def trust_checkpoint(self, checkpoint: TrustedCheckpoint) -> None:
        """Reject every history that lacks `checkpoint`."""

    def can_skip_to_epoch(self, epoch: int) -> bool:
        """Return whether the certificate of `epoch` alone links it to the genesis."""

    def verify_epoch(self, epoch: int) -> EntrySummary | None:
        """Return None for epoch 0, which has no block."""

    def verify_credits(self, epoch: int, has_late_proofs: bool = True) -> list[CreditView]: ...

    def load_weights(self, epoch: int, options: ReplayOptions, track_progress: ProgressTracker) -> EpochWeights: ...

    def replay_epochs(
        self, last_epoch: int, options: ReplayOptions, worker_count: int, on_epoch: Callable[[int], object]
    ) -> ReplaySummary:
        """Check every certificate, stored snapshot, update, merge and weights root up to `last_epoch`."""

    def replay_update(
        self, epoch: int, group: int, options: ReplayOptions, worker_count: int, track_progress: ProgressTracker
    ) -> bytes:
        """Return the commitment that both the chain and the replay have."""


def get_store(reader: RunReader) -> Store:
    assert not isinstance(reader.source, RemoteSource)
    return reader.source


def decode_genesis(data: bytes, genesis_type: type[Value]) -> Value:
    """`data` is JSON, or the MessagePack that the run id hashes. Raises ValueError."""
    try:
        if b"\x80" <= data[:1] <= b"\x8f":
            return msgspec.msgpack.decode(data, type=genesis_type)
        return msgspec.json.decode(data.decode("utf-8-sig"), type=genesis_type)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ValueError(f"the genesis is malformed: {error}") from None
