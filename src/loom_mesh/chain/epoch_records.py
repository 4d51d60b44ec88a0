"""The parts of the chain state that say who does what in an era and in an epoch."""

import functools
import itertools
from typing import NamedTuple

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.exchange_plan import ExchangePlan
from loom_mesh.chain.records import AdoptWeights, Attendance, Commitment, Record
from loom_mesh.chain.thresholds import MAX_ATTESTER_COUNT
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.epoch_settings import EpochSettings

MAX_UNMATCHED_FOUNDER_COUNT = 8
MAX_POLLED_FOUNDER_COUNT = 48  # A task on checkpoint 0 needs polls of a third of the founders, each with a handshake.
FOUNDERS_PER_IDLE_BASE, MAX_IDLE_BASE_COUNT = 100, 5


def count_idle_bases(node_count: int) -> int:
    """Return the first checkpoint on which tasks start. Until then, the paths of the exchange open gradually."""
    return (node_count > MAX_POLLED_FOUNDER_COUNT) + min(node_count // FOUNDERS_PER_IDLE_BASE, MAX_IDLE_BASE_COUNT)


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


class Roster(NamedTuple):
    """Ascending node ids."""

    nodes: tuple[int, ...]
    public_nodes: tuple[int, ...]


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
    awaits_upgrade: bool = False  # An upgrade is due, but audits are pending.

    @property
    def has_task(self) -> bool:
        """False during a pause, on a base that an adoption replaces, and in the blocks that settle the last credit."""
        controls = self.controls
        if self.base_epoch == 0 and len(self.registry) > 2 * len(self.public_nodes) + MAX_UNMATCHED_FOUNDER_COUNT:
            return False  # Connecting the founders behind NAT fills the first traffic windows of the public ones.
        if self.base_epoch < count_idle_bases(len(self.registry)):
            return False
        if self.awaits_upgrade:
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
