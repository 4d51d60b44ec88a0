"""The stored formats. Every block is verified against its certificate, so the fields need no bounds."""

import contextlib
import functools
import ipaddress
from typing import Any, Literal, TypeAlias

import msgspec
from msgspec import Struct

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.stored_runs.genesis_2.learner.interface import TrainingConfig
from loom_mesh.stored_runs.genesis_4.learning.data.config import DataConfig
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig

RELEASED_VERSION = 2
ATTEST, PROPOSE, PREPARE, COMMIT, TIMEOUT, HEARTBEAT = range(6)

Address: TypeAlias = tuple[str, int] | None
Identity: TypeAlias = tuple[bytes, bytes, str]  # Public key, transport key and name.
Commitment: TypeAlias = tuple[bytes, bytes]  # Update key and sketch hash.
Aggregate: TypeAlias = tuple[bytes, bytes]  # Signer bitmap and signature.
Topic: TypeAlias = tuple[int, int, int, int]  # Kind, epoch, view or stage, and group.


class MeshConfig(Struct):
    uplink_bits_per_second: float | None
    expected_node_count: int | None
    traffic_fraction: float
    payload_bytes: int | None
    payload_share: float
    group_count: int | None
    max_direct_group_count: int
    max_fan_in: int
    pipeline_depth: int
    era_epochs: int
    snapshot_interval_epochs: int
    max_hostile_fraction: float
    max_forgery_probability: float
    audit_fraction: float
    final_epoch: int | None


class RunConfig(Struct):
    name: str
    model: ModelConfig
    data: DataConfig
    training: TrainingConfig
    mesh: MeshConfig
    initial_weights_hash: str | None


class Plan(Struct, omit_defaults=True):
    node_count: int
    group_count: int
    fan_ins: tuple[int, ...]
    group_size: int
    threshold: int
    forgery_probability: float
    sketch_slice_bytes: int
    delta_slice_bytes: int
    delta_part_bytes: int
    body_bytes: int
    chunk_bytes: int
    datagram_bytes: int
    traffic_cap_bytes: int
    budget_bytes: dict[str, int]
    uplink_bytes_per_second: float
    exchanged_payload_bytes: int
    roofline_epoch_seconds: float
    nominal_epoch_seconds: float
    is_sequential: bool = False


class Member(Struct):
    identity: Identity
    address: Address
    possession_proof: bytes
    version: int


class Genesis(Struct, dict=True):
    config: RunConfig
    plan: Plan
    admission_key: bytes
    members: tuple[Member, ...]
    seed: bytes
    version: Literal[2]

    @functools.cached_property
    def run_id(self) -> bytes:
        document: dict[str, Any] = msgspec.to_builtins(self, builtin_types=[bytes], order="deterministic")
        for section, names in _SHARED_CONFIG_FIELDS.items():
            document["config"][section] = {name: getattr(getattr(self.config, section), name) for name in names}
        return hash_record(("genesis", document))


_SHARED_CONFIG_FIELDS = {
    "model": ("vocabulary_size", "width", "hidden_width", "layer_count", "head_count", "sequence_length"),
    "data": ("source", "location", "content_hash", "seed", "file_suffixes"),
}


class Record(Struct, array_like=True):
    pass


class Certificate(Record, tag=0):
    topic: Topic
    digest: bytes
    aggregate: Aggregate


class Statement(Record):
    output_root: bytes
    contributors: bytes
    commitment: Commitment | None


class SliceEntry(Record):
    digests: tuple[bytes, ...]
    contributors: bytes
    commitment: Commitment | None


class Join(Record, tag=0):
    identity: Identity
    address: Address
    admission: bytes
    signature: bytes


class Presence(Record, tag=1):
    node_id: int
    epoch: int
    address: Address
    is_leaving: bool
    signature: bytes


class Attendance(Record, tag=2):
    epoch: int
    aggregate: Aggregate


class Receipt(Record, tag=3):
    epoch: int
    group: int
    members: bytes
    signature: bytes


class Equivocation(Record, tag=4):
    node_id: int
    topic: Topic
    digests: tuple[bytes, bytes]
    signatures: tuple[bytes, bytes]


class FalseResult(Record, tag=5):
    node_id: int
    digest: bytes
    signature: bytes
    attestation: Certificate


class Verdict(Record, tag=6):
    node_id: int
    epoch: int
    group: int
    is_valid: bool
    signature: bytes


class Forgery(Record, tag=7):
    statement: Statement
    attestation: Certificate


class RecoveryJoin(Join, tag=8):
    nonce: bytes


class RecoveryPresence(Presence, tag=9):
    nonce: bytes


class UrgentAttendance(Attendance, tag=10):
    pass


class AttestedReceipt(Receipt, tag=11):
    statement: Statement
    attestation: Aggregate


Registration: TypeAlias = Join | RecoveryJoin | Presence | RecoveryPresence
Evidence: TypeAlias = Equivocation | FalseResult | Forgery
Operation: TypeAlias = Registration | Attendance | UrgentAttendance | Receipt | AttestedReceipt | Verdict | Evidence


class Block(Record):
    epoch: int
    view: int
    parent_hash: bytes
    beacon_signature: bytes
    body_digest: bytes
    slices: bytes
    manifest_digest: bytes
    weights_root: bytes


class LedgerEntry(Record):
    block: Block
    certificate: Certificate
    body: tuple[Operation, ...]
    manifest: tuple[SliceEntry | None, ...]


def hash_record(record: object) -> bytes:
    return hash_bytes(msgspec.msgpack.encode(record))


def has_valid_digests(entry: LedgerEntry) -> bool:
    digests = hash_record(entry.body) if entry.body else b"", hash_record(entry.manifest)
    return digests == (entry.block.body_digest, entry.block.manifest_digest)


def reset_unhashed_fields(genesis: Genesis) -> Genesis:
    """Give the settings that later releases have added their defaults. `run_id` does not cover them."""
    sections = {}
    for section, names in _SHARED_CONFIG_FIELDS.items():
        settings = getattr(genesis.config, section)
        sections[section] = type(settings)(**{name: getattr(settings, name) for name in names})
    return msgspec.structs.replace(genesis, config=msgspec.structs.replace(genesis.config, **sections))


def is_valid_address(address: Address) -> bool:
    with contextlib.suppress(ValueError):
        host = ipaddress.ip_address(address[0] if address else "::1")
        return not (host.is_multicast or host.is_unspecified or host.is_link_local or "%" in str(host))
    return False
