"""The state that the finalized blocks determine, apart from the weights. A node's id indexes `accounts`."""

import functools
import itertools
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.account_index import AccountIndex
from loom_mesh.chain.audit_records import AuditState
from loom_mesh.chain.bitmaps import select_members
from loom_mesh.chain.caching import cache_latest_call, list_changed_indices
from loom_mesh.chain.epoch_records import Assignment, Era, MergedEpoch, Roster, TrainingControls
from loom_mesh.chain.node_ids import NodeIds, create_id_array, toggle_nodes
from loom_mesh.chain.profile_table import ProfileTable, ProfileTableCache
from loom_mesh.chain.reachability import PeerEntry, PeerTable
from loom_mesh.chain.records import (
    Authority,
    ExpiredAccount,
    Identity,
    OpenTasks,
    Profile,
    Record,
    Steering,
    Upgrade,
    hash_public_key,
)
from loom_mesh.chain.records import Offence as Offence
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.crypto.blob_tree import build_index_blobs
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.crypto.mountain_range import hash_peaks

DEGRADED_ABSENT_FRACTION = 0.2
RECENT_EPOCH_COUNT = 8  # Operations about an epoch expire this many blocks after it.
STATE_CHUNK_BYTES = 4096
MAX_ASSIGNMENT_COUNT = 2 * RECENT_EPOCH_COUNT  # In an encoded state. Each can expand to a copy of the registry.

_PROFILE_TABLES = ProfileTableCache()


class Account(Record, frozen=True):
    identity: Identity
    presence_epoch: int  # Epoch of the last Presence applied; older ones are replays.
    profile: Profile = Profile()
    nonce: bytes = b""  # The latest recovery nonce.
    possession_proof: bytes = b""  # For light clients; see `chain.joins`. Empty for a genesis member.
    admission_id: bytes = b""  # See `chain.admission_ids`.


def _update_index(index: AccountIndex, previous: tuple[Account, ...], accounts: tuple[Account, ...]) -> AccountIndex:
    changes = [
        (node_id, identity, accounts[node_id].identity)
        for node_id in list_changed_indices(previous, accounts)
        if (identity := previous[node_id].identity if node_id < len(previous) else None)
        is not accounts[node_id].identity
    ]
    return index.replace_identities(changes) if changes else index


class Ban(NamedTuple):
    offence: Offence
    epoch: int


class TaskFeedback(Record, frozen=True):
    """What the blocks have corrected in the task sizes; see `chain.task_sizes`."""

    milliseconds: int = 0  # The task duration; 0 before the first declaration.
    era_start_epoch: int = 0
    percents: dict[int, int] = msgspec.field(default_factory=dict)  # By group of that era, if below 100.
    lateness_epochs: dict[int, int] = msgspec.field(default_factory=dict)  # By group, the first that can be late again.


@cache_latest_call
def _select_roster(registry: tuple[int, ...], accounts: tuple[Account, ...]) -> Roster:
    is_public = _PROFILE_TABLES.get_table(accounts).is_public[create_id_array(registry)]
    return Roster(registry, NodeIds(itertools.compress(registry, is_public.tobytes())))


class CreditPeriod(Record, frozen=True):
    """Consecutive tasks of one group, which one receipt credits."""

    group: int
    first_epoch: int
    last_epoch: int
    claim_epoch: int  # The period grows up to this epoch, and its claims start then. It differs between groups.
    members: tuple[int, ...]
    attester_count: int
    threshold: int
    credited: tuple[int, ...]  # By member, a mask of `epochs`.
    key: bytes = b""  # From the first receipt.
    uncommitted_mask: int = 0  # Of the `epochs` whose blocks hold no commitment of the group.
    residual_start_epoch: int = 0

    @property
    def epochs(self) -> range:
        return range(self.first_epoch, self.last_epoch + 1)

    @property
    def epoch_mask(self) -> int:
        return (1 << len(self.epochs)) - 1

    @property
    def uncommitted_epochs(self) -> Sequence[int]:
        return select_members(self.uncommitted_mask, self.epochs)

    @property
    def attesters(self) -> tuple[int, ...]:
        return self.members[: self.attester_count]


class ChainState(Record, frozen=True, dict=True):
    epoch: int
    block_hash: bytes
    history_peaks: tuple[bytes, ...]  # Of the mountain range over the hashes of epochs 0 to `epoch`.
    beacon: bytes
    accounts: tuple[Account, ...]
    removal_epochs: dict[int, int]  # Of the unregistered accounts, the earliest first.
    expired_accounts: dict[int, tuple[ExpiredAccount, ...]]  # By the first byte of the key hash.
    used_invitations: dict[bytes, int]  # Ids of used or revoked invitations, until their expiry epochs.
    registry: tuple[int, ...]  # Ascending. It certifies block `epoch + 1`.
    candidates: Roster  # The roster before `roster_changes`.
    roster_changes: tuple[Roster, ...]  # The nodes that each of the latest blocks added or removed.
    retained_leavers: tuple[int, ...]  # This block holds their departures, but too few nodes would have remained.
    banned: dict[int, Ban]
    credits: tuple[int, ...]  # By node id: the number of updates credited.
    credit_periods: tuple[CreditPeriod, ...]
    merged_token_count: int
    missed_heartbeats: dict[int, int]  # Consecutive misses of registered nodes, if any.
    attendance_epoch: int  # Epoch of the latest heartbeats on the chain.
    attendance_leaders: tuple[int, ...]  # Of the latest blocks that count as misses, the newest first.
    assignments: tuple[Assignment, ...]  # Epochs `epoch + 1` to `epoch + pipeline_depth`.
    next_leader: int  # Leader of the first epoch without an assignment; it collects operations now.
    failed_leaders: tuple[int, ...]  # The latest leaders whose views timed out. They do not lead view 0.
    recent: tuple[MergedEpoch, ...]
    omitting_leaders: dict[int, tuple[int, ...]]  # By group, the leaders of the consecutive blocks without it.
    merger_miss_counts: dict[int, int]  # By merge, the consecutive blocks without its output.
    audits: AuditState
    authority: Authority
    controls: TrainingControls  # Those of the latest assignment.
    steering_count: int = 0
    pending_steering: tuple[Steering, ...] = ()
    restore_points: tuple[tuple[int, bytes], ...] = ()  # The epochs that can be adopted, each with its weights root.
    is_finished: bool = False  # No further block follows.
    upgrade: Upgrade | None = None  # The one that has ended the run, which a successor continues.
    pace_declarations: tuple[int, ...] = ()  # In milliseconds, the latest last.
    task_feedback: TaskFeedback = msgspec.field(default_factory=TaskFeedback)
    open_tasks: tuple[OpenTasks, ...] = ()
    proved_tasks: tuple[tuple[bytes, int], ...] = ()  # Key hash and epoch of those that the latest block has credited.
    tree_seeds: tuple[bytes, ...] = ()  # See `chain.tree_keys`.
    next_era: Era | None = None  # Announced in advance. Large changes of the registry can still replace it.
    uncounted_leaders: tuple[int, ...] = ()  # Of the latest blocks since those of `attendance_leaders`.
    past_task_ids: tuple[bytes, ...] = ()  # Of the epochs before `recent`, the latest first; see `chain.evidence`.
    past_eras: tuple[Era, ...] = ()  # Of those epochs, the latest first.
    expiry_delay_epochs: int = 0  # No open task expires while it is positive; see `chain.open_credit`.

    @property
    def trained_epoch_count(self) -> int:
        return self.assignments[0].training_epoch - 1

    def encode_fields(self) -> bytes:
        """Return the bytes that `state_root` covers. `decode_state` is the inverse."""
        return msgspec.msgpack.encode(_convert_assignments(self, is_encoding=True))

    @functools.cached_property
    def _account_index(self) -> AccountIndex:
        return _update_index(AccountIndex({}, {}), (), self.accounts)

    def inherit_caches(self, parent: "ChainState") -> "ChainState":
        """Return this state, which will update the account index and the peer table of `parent`, not rebuild them."""
        has_table = "peer_table" in parent.__dict__
        source = (parent.registry, parent.accounts, parent.peer_table) if has_table else parent._peer_table_source
        self.__dict__["_peer_table_source"] = source
        self.__dict__["_account_index"] = _update_index(parent._account_index, parent.accounts, self.accounts)
        return self

    @functools.cached_property
    def state_root(self) -> bytes:
        """The root of the blob tree over the encoded state. The next block holds it."""
        return hash_bytes(build_index_blobs([self.encode_fields()], STATE_CHUNK_BYTES)[-1])

    @property
    def history_root(self) -> bytes:
        """The next block holds it."""
        return hash_peaks(self.history_peaks)

    @functools.cached_property
    def profiles(self) -> ProfileTable:
        return _PROFILE_TABLES.get_table(self.accounts)

    @functools.cached_property
    def roster(self) -> Roster:
        return _select_roster(self.registry, self.accounts)

    @functools.cached_property
    def _peer_table_source(self) -> tuple[tuple[int, ...], tuple[Account, ...], PeerTable]:
        """The registry, accounts and peer table of an earlier state."""
        return (), (), PeerTable({})

    @functools.cached_property
    def peer_table(self) -> PeerTable:
        registry, accounts, table = self._peer_table_source
        self.__dict__.pop("_peer_table_source", None)
        changed_ids = {*toggle_nodes(registry, self.registry), *list_changed_indices(accounts, self.accounts)}
        removed = [accounts[node_id] for node_id in changed_ids if node_id in registry]
        added = [self.accounts[node_id] for node_id in sorted(changed_ids) if node_id in self.registry]
        return table.replace_entries(
            [item.identity.transport_key for item in removed],
            {
                item.identity.transport_key: PeerEntry(item.identity.public_key, item.profile.reachability)
                for item in added
            },
        )

    @property
    def has_many_absent_nodes(self) -> bool:
        return len(self.missed_heartbeats) > DEGRADED_ABSENT_FRACTION * len(self.registry)

    @functools.cached_property
    def _history_holder_count(self) -> int:
        return len(self.registry) - int(self.profiles.lacks_history[create_id_array(self.registry)].sum())

    def has_history_quorum(self, registry_size: int) -> bool:
        """Return whether the nodes that hold their share of the old ledger are a quorum of `registry_size`."""
        return self._history_holder_count >= compute_quorum(registry_size)

    def is_creditable(self, ban: Ban | None, epoch: int) -> bool:
        """Return whether a task of `epoch` earns credit. A removal proves no fault, so it voids no earlier task."""
        return ban is None or (ban.offence == "removal" and epoch <= ban.epoch)

    def get_key_hash(self, node_id: int) -> bytes:
        return hash_public_key(self.accounts[node_id].identity.public_key)

    def has_public_key(self, public_key: bytes) -> bool:
        return bool(self._account_index.find_ids(public_key))

    def find_node_ids(self, key_prefix: bytes) -> tuple[int, ...]:
        return self._account_index.find_ids(key_prefix)

    def find_account_id(self, key_hash: bytes) -> int | None:
        """Return the id of the account whose public key has `key_hash`."""
        return next(iter(self._account_index.find_ids(key_hash)), None)

    def find_node_id(self, transport_key: bytes) -> int | None:
        for node_id in self.find_node_ids(transport_key[:KEY_PREFIX_BYTES]):
            if self.accounts[node_id].identity.transport_key == transport_key:
                return node_id
        return None

    def find_expired_account(self, key_hash: bytes) -> ExpiredAccount | None:
        return next((item for item in self.expired_accounts.get(key_hash[0], ()) if item.key_hash == key_hash), None)

    def is_banned_key(self, public_key: bytes) -> bool:
        if expired := self.find_expired_account(hash_public_key(public_key)):
            return expired.is_banned
        return any(self.accounts[node_id].identity.public_key == public_key for node_id in self.banned)

    def find_assignment(self, epoch: int) -> Assignment | None:
        """Search the recent epochs and those in the pipeline."""
        assignments = (*(merged.assignment for merged in self.recent), *self.assignments)
        return next((assignment for assignment in assignments if assignment.epoch == epoch), None)

    def find_merged_epoch(self, epoch: int) -> MergedEpoch | None:
        return next((merged for merged in self.recent if merged.assignment.epoch == epoch), None)

    def get_assignment(self, epoch: int) -> Assignment:
        return self.assignments[epoch - self.epoch - 1]


def _convert_assignments(state: ChainState, is_encoding: bool) -> ChainState:
    """An encoded assignment holds only the differences from the next one, and no members if its era is the same."""
    converted, era = [], None
    bases = state.registry, *state.candidates, state.candidates.public_nodes
    for assignment in reversed((*(merged.assignment for merged in state.recent), *state.assignments)):
        lists = assignment.registry, *assignment.candidates, assignment.public_nodes
        registry, nodes, public_candidates, public_nodes = map(toggle_nodes, bases, lists)
        if is_encoding:
            new_era = replace(assignment.era, groups=(), links=b"") if assignment.era == era else assignment.era
            bases, era = lists, assignment.era
        else:
            new_era = assignment.era if assignment.era.groups or era is None else era
            bases, era = (registry, nodes, public_candidates, public_nodes), new_era
        candidates = Roster(nodes, public_candidates)
        converted.append(
            replace(assignment, era=new_era, registry=registry, candidates=candidates, public_nodes=public_nodes)
        )
    converted.reverse()
    recent = tuple(replace(merged, assignment=item) for merged, item in zip(state.recent, converted, strict=False))
    return replace(state, recent=recent, assignments=tuple(converted[len(recent) :]))


def decode_state(data: bytes) -> ChainState:
    """Raise ValueError if `data` is malformed."""
    try:
        state = msgspec.msgpack.decode(data, type=ChainState)
    except msgspec.DecodeError as error:
        raise ValueError(str(error)) from None
    if (assignment_count := len(state.recent) + len(state.assignments)) > MAX_ASSIGNMENT_COUNT:
        raise ValueError(f"{assignment_count=} exceeds {MAX_ASSIGNMENT_COUNT=}")
    state = replace(state, registry=NodeIds(state.registry), candidates=Roster(*map(NodeIds, state.candidates)))
    return _convert_assignments(state, is_encoding=False)
