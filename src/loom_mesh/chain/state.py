"""The state that the finalized blocks determine, apart from the weights. A node's id indexes `accounts`."""

import functools

from msgspec import field

from loom_mesh.chain.records import Commitment, Identity, NodeAddress, Record
from loom_mesh.chain.thresholds import MAX_ATTESTER_COUNT
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES

DEGRADED_ABSENT_FRACTION = 0.2


class Account(Record, frozen=True):
    identity: Identity
    address: NodeAddress | None
    presence_epoch: int  # Epoch of the last Presence applied; older ones are replays.


AccountIndex = dict[bytes, tuple[int, ...]]  # Node ids by public key, and by the prefix of the transport key.


def _extend_index(index: AccountIndex, accounts: tuple[Account, ...], first_id: int) -> AccountIndex:
    index = index.copy() if first_id < len(accounts) else index
    for node_id, account in enumerate(accounts[first_id:], first_id):
        for key in (account.identity.public_key, account.identity.transport_key[:KEY_PREFIX_BYTES]):
            index[key] = (*index.get(key, ()), node_id)
    return index


class Era(Record, frozen=True):
    start_epoch: int  # Residuals are zero at the start of this epoch.
    groups: tuple[tuple[int, ...], ...]  # Each in random order.
    threshold: int

    def get_attesters(self, group: int) -> tuple[int, ...]:
        return self.groups[group][:MAX_ATTESTER_COUNT]

    def find_group(self, node_id: int | None) -> int | None:
        return next((group for group, members in enumerate(self.groups) if node_id in members), None)


class Assignment(Record, frozen=True):
    """Who does what in one epoch. The block of the epoch's base checkpoint fixes it."""

    epoch: int
    base_epoch: int
    base_hash: bytes
    seed: bytes
    era: Era
    registry: tuple[int, ...]
    relays: tuple[int, ...]  # Reachable nodes that sent their last heartbeat, in random order.
    leader: int  # Leader of view 0.
    early_batch_seed: bytes = b""  # In a sequential run, from the beacon of the base's parent.

    def get_leader(self, view: int) -> int:
        return self.leader if view == 0 else self.relays[(len(self.relays) // 2 + view) % len(self.relays)]

    def derive_batch_seed(self, group: int) -> bytes:
        return hash_values("batch", self.early_batch_seed or self.seed, group)


class MergedEpoch(Record, frozen=True):
    """A recently finalized epoch, for which receipts, heartbeats and evidence are still accepted."""

    assignment: Assignment
    commitments: tuple[Commitment | None, ...]  # By group.
    credited: tuple[bytes, ...]  # By group, a bitmap of its members.
    omitted_commitments: dict[int, Commitment] = field(default_factory=dict)  # By group: credited, but not merged.

    def get_commitment(self, group: int) -> Commitment | None:
        """Return the commitment for which `group` earns credit, if the chain holds one."""
        return self.commitments[group] or self.omitted_commitments.get(group)


class AuditCase(Record, frozen=True):
    epoch: int
    group: int
    era_start_epoch: int
    base_hash: bytes
    commitment: Commitment
    members: tuple[int, ...]
    auditors: tuple[int, ...] = ()  # Those that have given no verdict yet.
    is_jury: bool = False
    threshold: int = 0
    valid_count: int = 0
    invalid_count: int = 0
    deadline_epoch: int = 0
    draw_count: int = 0


class AuditState(Record, frozen=True):
    pending: tuple[AuditCase, ...] = ()
    alarms: tuple[AuditCase, ...] = ()  # Merged updates that a jury found invalid.
    passed_count: int = 0
    dropped_count: int = 0


class ChainState(Record, frozen=True, dict=True):
    epoch: int
    block_hash: bytes
    beacon: bytes
    accounts: tuple[Account, ...]
    registry: tuple[int, ...]  # Ascending. It certifies block `epoch + 1`.
    banned: tuple[int, ...]
    credits: tuple[int, ...]  # By node id: the number of updates credited.
    missed_heartbeats: dict[int, int]  # Consecutive misses of registered nodes, if any.
    attendance_epoch: int  # Epoch of the latest heartbeats on the chain.
    assignments: tuple[Assignment, ...]  # Epochs `epoch + 1` to `epoch + pipeline_depth`.
    next_leader: int  # Leader of the first epoch without an assignment; it collects operations now.
    failed_leaders: tuple[int, ...]  # The latest leaders whose views timed out. They do not lead view 0.
    recent: tuple[MergedEpoch, ...]
    merged_contributors: tuple[bytes, ...]  # By slice of this epoch's delta, a bitmap of groups.
    incomplete_streak: int  # Consecutive blocks that lack some group's update.
    audits: AuditState
    urgent_streak: int = 0  # Consecutive blocks that counted an UrgentAttendance of their parent's epoch.

    @functools.cached_property
    def _account_index(self) -> AccountIndex:
        return _extend_index({}, self.accounts, 0)

    def inherit_index(self, parent: "ChainState") -> "ChainState":
        """Return this state, with the account index of `parent` extended instead of rebuilt."""
        self.__dict__["_account_index"] = _extend_index(parent._account_index, self.accounts, len(parent.accounts))
        return self

    @property
    def has_many_absent_nodes(self) -> bool:
        return len(self.missed_heartbeats) > DEGRADED_ABSENT_FRACTION * len(self.registry)

    def has_public_key(self, public_key: bytes) -> bool:
        return public_key in self._account_index

    def find_node_ids(self, key_prefix: bytes) -> tuple[int, ...]:
        return self._account_index.get(key_prefix, ())

    @functools.cached_property
    def reachable_presence_epochs(self) -> list[int]:
        """Those of the registered nodes with an address, ascending."""
        return sorted(account.presence_epoch for node in self.registry if (account := self.accounts[node]).address)

    def find_node_id(self, transport_key: bytes) -> int | None:
        for node_id in self.find_node_ids(transport_key[:KEY_PREFIX_BYTES]):
            if self.accounts[node_id].identity.transport_key == transport_key:
                return node_id
        return None

    def find_merged_epoch(self, epoch: int) -> MergedEpoch | None:
        return next((merged for merged in self.recent if merged.assignment.epoch == epoch), None)

    def get_assignment(self, epoch: int) -> Assignment:
        return self.assignments[epoch - self.epoch - 1]
