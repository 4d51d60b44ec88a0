"""The state that the finalized blocks determine, apart from the weights. A node's id indexes `accounts`."""

import functools
import itertools
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.account_index import AccountIndex
from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.caching import cache_latest_call, list_changed_indices
from loom_mesh.chain.exchange_plan import ExchangePlan
from loom_mesh.chain.node_ids import NodeIds, create_id_array, toggle_nodes
from loom_mesh.chain.profile_table import ProfileTable, ProfileTableCache
from loom_mesh.chain.reachability import PeerEntry, PeerTable
from loom_mesh.chain.records import (
    AdoptWeights,
    Attendance,
    Authority,
    Commitment,
    ExpiredAccount,
    Identity,
    Mismatch,
    OpenTasks,
    Profile,
    Record,
    Steering,
    Upgrade,
    hash_public_key,
)
from loom_mesh.chain.thresholds import MAX_ATTESTER_COUNT, compute_quorum
from loom_mesh.crypto.blob_tree import build_index_blobs
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.crypto.mountain_range import hash_peaks
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.epoch_settings import EpochSettings

DEGRADED_ABSENT_FRACTION = 0.2
RECENT_EPOCH_COUNT = 8  # Operations about an epoch expire this many blocks after it.
STATE_CHUNK_BYTES = 4096
MAX_ASSIGNMENT_COUNT = 2 * RECENT_EPOCH_COUNT  # In an encoded state. Each can expand to a copy of the registry.
MAX_UNMATCHED_FOUNDER_COUNT = 8
MAX_POLLED_FOUNDER_COUNT = 48  # A task on checkpoint 0 needs polls of a third of the founders, each with a handshake.
FOUNDERS_PER_IDLE_BASE, MAX_IDLE_BASE_COUNT = 100, 5

_PROFILE_TABLES = ProfileTableCache()

Offence = Literal["equivocation", "false_result", "false_accusation", "forgery", "removal"]


def count_idle_bases(node_count: int) -> int:
    """Return the first checkpoint on which tasks start. Until then, the paths of the exchange open gradually."""
    return (node_count > MAX_POLLED_FOUNDER_COUNT) + min(node_count // FOUNDERS_PER_IDLE_BASE, MAX_IDLE_BASE_COUNT)


class Account(Record, frozen=True):
    identity: Identity
    presence_epoch: int  # Epoch of the last Presence applied; older ones are replays.
    profile: Profile = Profile()
    nonce: bytes = b""  # The latest recovery nonce.
    possession_proof: bytes = b""  # The Join's signature and digest, for light clients. Empty for a genesis member.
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


class TrainingControls(Record, frozen=True):
    """The settings that steering can change."""

    sequence_count: int  # Per task, unless declared speeds and `task_seconds` give another size.
    learning_rate_scale: float = 1.0
    final_epoch: int = 0  # The last training epoch; 0 if the run has no end.
    is_paused: bool = False
    task_seconds: float = 0.0  # If positive, each group's task size follows its members' speeds.
    data: DataConfig | None = None  # By default that of the genesis.
    adoption: AdoptWeights | None = None  # The latest.
    adoption_epoch: int = 0  # The block that performs `adoption`.
    max_task_seconds: float = 0.0  # If positive, the task duration follows the epoch from `task_seconds` up to this.


class TaskFeedback(Record, frozen=True):
    """What the blocks have corrected in the task sizes; see `chain.task_sizes`."""

    milliseconds: int = 0  # The task duration; 0 before the first declaration.
    era_start_epoch: int = 0
    percents: dict[int, int] = msgspec.field(default_factory=dict)  # By group of that era, if below 100.
    lateness_epochs: dict[int, int] = msgspec.field(default_factory=dict)  # By group, the first that can be late again.


class Roster(NamedTuple):
    """Ascending node ids."""

    nodes: tuple[int, ...]
    public_nodes: tuple[int, ...]


@cache_latest_call
def _select_roster(registry: tuple[int, ...], accounts: tuple[Account, ...]) -> Roster:
    is_public = _PROFILE_TABLES.get_table(accounts).is_public[create_id_array(registry)]
    return Roster(registry, NodeIds(itertools.compress(registry, is_public.tobytes())))


class Era(Record, frozen=True):
    """Groups, attesters and the threshold stay as drawn, whoever joins or leaves."""

    start_epoch: int
    seed: bytes  # For schedules that are stable during the era.
    groups: tuple[tuple[int, ...], ...]  # Each in random order.
    threshold: int
    candidate_count: int
    exchange: ExchangePlan
    links: bytes  # One per member, in the order of `groups`. See chain/links.py.
    is_provisional: bool = False  # Many of its links are guesses, so it has no tasks and ends once they are corrected.
    early_draw_count: int = 0  # Since the latest scheduled draw, its own included.
    slow_members: bytes = b""  # A bitmap, in the order of `links`. They finish tasks late, so they send no sketches.

    @property
    def group_count(self) -> int:
        return len(self.groups)

    def get_attesters(self, group: int) -> tuple[int, ...]:
        return self.groups[group][:MAX_ATTESTER_COUNT]


class Assignment(Record, frozen=True, dict=True):
    """Who does what in one epoch. The block of the epoch's base checkpoint fixes it."""

    epoch: int
    base_epoch: int
    base_hash: bytes
    seed: bytes
    era: Era
    residual_start_epochs: tuple[int, ...]  # By group. The residual is zero at the start of that epoch.
    registry: tuple[int, ...]
    candidates: Roster  # Frozen before `seed` could be known. Some may have left `registry`.
    public_nodes: tuple[int, ...]  # Of `registry`.
    leader: int  # Leader of view 0.
    controls: TrainingControls
    settings: EpochSettings
    mergers: tuple[int, ...]  # The group of each merge in the era's topology.
    first_sequence_index: int  # The number of sequences in all earlier tasks.
    task_seconds: float  # The planned duration of its tasks; 0 if their size is fixed.

    @property
    def has_task(self) -> bool:
        """False during a pause, on a base that an adoption replaces, and in the blocks that settle the last credit."""
        controls = self.controls
        if self.base_epoch == 0 and len(self.registry) > 2 * len(self.public_nodes) + MAX_UNMATCHED_FOUNDER_COUNT:
            return False  # Connecting the founders behind NAT fills the first traffic windows of the public ones.
        if self.base_epoch < count_idle_bases(len(self.registry)):
            return False
        is_suspended = self.era.is_provisional or controls.is_paused or self.base_epoch < controls.adoption_epoch
        return not is_suspended and not 0 < controls.final_epoch < self.training_epoch

    @property
    def training_epoch(self) -> int:
        """One more than the earlier epochs with a task, those of earlier runs included."""
        return self.epoch + self.settings.epoch_offset

    @property
    def adoption(self) -> AdoptWeights | None:
        return self.controls.adoption if self.epoch == self.controls.adoption_epoch else None

    @functools.cached_property
    def task_id(self) -> bytes:
        """`base_hash` commits to the weights and the whole chain state, and so to every input of the epoch's tasks."""
        return hash_values("task", self.base_hash, self.epoch)

    @functools.cached_property
    def groups(self) -> tuple[tuple[int, ...], ...]:
        """The era's groups, each followed by its newcomers. Those train and earn credit, but do not attest."""
        groups = [list(members) for members in self.era.groups]
        for node_id in sorted(set(self.registry).difference(*groups)):
            groups[node_id % len(groups)].append(node_id)
        return tuple(map(tuple, groups))

    @functools.cached_property
    def _leaders(self) -> tuple[int, ...]:
        """Nodes that are no candidates yet lead only after every candidate has failed."""
        (drawn,) = self.draw_committees(1, len(self.candidates.nodes), "leaders")
        return tuple(dict.fromkeys((self.leader, *drawn, *self.registry)))

    @functools.cached_property
    def relays(self) -> tuple[int, ...]:
        """The public candidates in random order, then the public nodes that are no candidates yet."""
        (drawn,) = self.draw_committees(1, len(self.candidates.nodes), "relays", is_public=True)
        return tuple(dict.fromkeys((*drawn, *self.public_nodes)))

    @functools.cached_property
    def _group_indices(self) -> dict[int | None, int]:
        return {node_id: group for group, members in enumerate(self.groups) for node_id in members}

    def find_group(self, node_id: int | None) -> int | None:
        return self._group_indices.get(node_id)

    def get_leader(self, view: int) -> int:
        return self._leaders[view % len(self._leaders)] if view else self.leader

    def draw_committees(
        self, count: int, size: int, *purpose: object, is_public: bool = False
    ) -> list[tuple[int, ...]]:
        """Shuffle and cut the candidates, then delete those that have left, so that a departure shifts nobody.

        The committees are disjoint until the candidates run out. One can be smaller than `size`, or empty.
        """
        candidates = self.candidates.public_nodes if is_public else self.candidates.nodes
        order = itertools.cycle(shuffle_nodes(candidates, self.seed, *purpose))
        is_eligible = set(self.public_nodes if is_public else self.registry).__contains__
        return [tuple(filter(is_eligible, itertools.islice(order, min(size, len(candidates))))) for _ in range(count)]

    @functools.cached_property
    def verified_attendances(self) -> set[Attendance]:
        """A cache. A node applies each to several pending states, and the check takes a time linear in `registry`."""
        return set()

    @functools.cached_property
    def batch_seed(self) -> bytes:
        return hash_values("batch", self.seed)


class MergedEpoch(Record, frozen=True):
    """A recently finalized epoch, for which departures, heartbeats and evidence are still accepted."""

    assignment: Assignment
    commitments: tuple[Commitment | None, ...]  # By group.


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

    @property
    def epochs(self) -> range:
        return range(self.first_epoch, self.last_epoch + 1)

    @property
    def epoch_mask(self) -> int:
        return (1 << len(self.epochs)) - 1

    @property
    def attesters(self) -> tuple[int, ...]:
        return self.members[: self.attester_count]


class AuditCase(Record, frozen=True):
    """One group's updates from `first_epoch` to `epoch`, or one merge. An alarm covers only its `mismatches[0]`."""

    first_epoch: int
    epoch: int
    group: int
    residual_start_epoch: int
    members: tuple[int, ...]
    drawn_nodes: tuple[int, ...] = ()  # Of the current draw. The authors of its verdicts come first.
    is_jury: bool = False
    threshold: int = 0
    valid_count: int = 0
    mismatches: tuple[Mismatch, ...] = ()  # One for each verdict that reports one.
    accusers: tuple[int, ...] = ()  # The authors of such verdicts, in all draws.
    deadline_epoch: int = 0
    draw_count: int = 0
    first_draw_epoch: int = 0  # The blocks up to it hold the verdicts on all sampled merges of `epochs`.
    merge_role: int = 0  # In the era's topology; 0 in a case of updates.
    # The first so many `members` can hold the inputs of the merge. The others are newcomers.
    merger_count: int = 0  # Reset to 0 if at most a third of them remain when the first jury is drawn.
    uncontested_threshold: int = 0  # If positive, so many valid verdicts end the case unless any reports a mismatch.

    @property
    def verdict_authors(self) -> tuple[int, ...]:
        return self.drawn_nodes[: self.valid_count + len(self.mismatches)]

    @property
    def auditors(self) -> tuple[int, ...]:
        """The drawn nodes that have given no verdict yet."""
        return self.drawn_nodes[len(self.verdict_authors) :]

    @property
    def role(self) -> int:
        return self.merge_role or self.group

    @property
    def epochs(self) -> range:
        return range(self.first_epoch, self.epoch + 1)


class AuditState(Record, frozen=True):
    pending: tuple[AuditCase, ...] = ()
    alarms: tuple[AuditCase, ...] = ()  # Merged updates that a jury found invalid.
    passed_count: int = 0
    dropped_count: int = 0
    abandoned_epochs: tuple[int, ...] = ()  # Of the latest merges without a verdict whose mergers left before a jury.
    sampled_epoch: int = 0  # The latest one from which cases have been drawn.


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
