"""Replays a share of the chain from the records that a node served. It uses no result of the running mesh's caches.

Each machine of a team trains some groups. `verify_chain` then takes their updates instead of training them again.
"""

import functools
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec

from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.audit.ledger import iterate_checkpoints
from loom_mesh.audit.replay import Replayer, compute_next_update, get_base_epoch
from loom_mesh.audit.verify import Verification, verify_chain
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import Block, LateProof, LedgerEntry, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.errors import ChainError
from loom_mesh.learning.interface import Checkpoint, Learner, Residual, Task, Update
from loom_mesh.testbed.cluster.final_checks.weights import download_weights
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.emulation.processes import open_fork_pool
from loom_mesh.testbed.proxy import create_proxy


class ReplayedUpdate(msgspec.Struct, frozen=True, array_like=True):
    epoch: int
    group: int
    change_hash: bytes
    slices: tuple[bytes, ...]


class ShareRecords:
    """A `ChainSource` in memory. The observer has verified `entries`, and the report verifies them again."""

    def __init__(self, image: NodeImage, entries: Sequence[LedgerEntry], epochs: range) -> None:
        self._image, self._entries, self.epochs, self.learner = image, entries, epochs, image.learner
        self._base_epoch = get_base_epoch(image.population.genesis, epochs.start)
        self._rules = ChainRules(image.population.genesis)
        self._states = [self._rules.create_initial_state()]
        self._blobs: dict[bytes, bytes] = {}
        self._base = self.learner.create_initial_checkpoint()
        self.rules = create_proxy(self._rules, verify_entry=lambda state, entry: None, apply_entry=self._apply_entry)
        base_hash = entries[self._base_epoch].block.parent_hash
        self.trusted_checkpoint: tuple[int, bytes] | None = self._base_epoch, base_hash

    def download_records(self, url: str, is_comparing: bool) -> None:
        """Raise ApiError or ChainError if the node at `url` does not serve one. `compare_updates` reads all epochs."""
        node, max_bytes = RemoteNode(url), self._image.population.genesis.plan.delta_part_bytes
        if self._base_epoch:
            with ThreadPoolExecutor(1) as pool:  # The node rebuilds the weights from the genesis meanwhile.
                weights = pool.submit(download_weights, self._image, url, self.read_entry(self._base_epoch).block)
                self.read_state(self._base_epoch)
            self._base = self.learner.deserialize_checkpoint([weights.result()])
        for entry in self._entries if is_comparing else self._entries[self._base_epoch : self.epochs[-1]]:
            for digest in list_part_digests(entry.manifest):
                self._blobs[digest] = node.fetch_part(entry.block.epoch, digest, max_bytes)
        self.read_state(len(self._entries) if is_comparing else self.epochs[-1])  # Later shares are still downloading.

    def read_state(self, epoch: int) -> ChainState:
        while len(self._states) <= epoch:
            self._states.append(self._rules.apply_entry(self._states[-1], self.read_entry(len(self._states))))
        return self._states[epoch]

    def read_latest_epoch(self) -> int:
        return len(self._entries)

    def read_entry(self, epoch: int) -> LedgerEntry:
        return self._entries[epoch - 1]

    def read_parent_state(self, block: Block) -> ChainState:
        return self.read_state(block.epoch - 1)

    def read_history_path(self, epoch: int) -> list[bytes]:
        raise ChainError(epoch, f"the epoch precedes the trusted epoch {self._base_epoch}")

    def read_late_proofs(self) -> list[LateProof]:
        return []

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        return self._blobs[digest]

    def read_nearest_snapshot(self, learner: Learner, epoch: int) -> Tip:
        return Tip(self.read_state(self._base_epoch), self._base)

    def _apply_entry(self, parent: ChainState, entry: LedgerEntry) -> ChainState:
        return self.read_state(entry.block.epoch)


def replay_groups(records: ShareRecords, position: int, team_size: int, worker_count: int) -> list[ReplayedUpdate]:
    """Train every `team_size`-th group from `position` on."""
    group_count = max(records.read_state(epoch).recent[-1].assignment.era.group_count for epoch in records.epochs)
    groups = range(position, group_count, team_size)
    with open_fork_pool(records, max(1, min(worker_count, len(groups)))) as submit:
        futures = [submit(_train_groups, groups[start::worker_count]) for start in range(worker_count)[: len(groups)]]
        return [update for future in futures for update in future.result()]


def _train_groups(records: ShareRecords, groups: range) -> list[ReplayedUpdate]:
    """Stop at an invalid record, which `compare_updates` finds too."""
    genesis, learner, updates = records.rules.genesis, records.learner, []
    base = records.read_nearest_snapshot(learner, records.epochs.start)
    tips = {base.state.epoch: base}
    replayer = Replayer(genesis, tips.__getitem__, functools.partial(compute_next_update, learner, lambda: False))
    try:
        for _, tip in iterate_checkpoints(records, learner, base, records.epochs[-1]):
            tips[epoch := tip.state.epoch] = tip
            if epoch in records.epochs and tip.state.recent[-1].assignment.has_task:
                for group, update in replayer.iterate_updates(epoch, groups):
                    updates.append(ReplayedUpdate(epoch, group, update.change_hash, update.slices))
            tips.pop(get_base_epoch(genesis, epoch + 1) - 1, None)
    except ChainError:
        return updates
    return updates


def compare_updates(records: ShareRecords, replayed_updates: Iterable[ReplayedUpdate]) -> Verification:
    updates = {(update.epoch, update.group): update for update in replayed_updates}

    def find_update(base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        if (update := updates.get((task.epoch, task.group))) is None:
            raise ChainError(task.epoch, f"no machine has replayed the task of group {task.group}")
        return Update(update.change_hash, update.slices, Residual(task.epoch, {}), task.commitment_salt)

    learner = create_proxy(records.learner, compute_update=find_update)
    return verify_chain(records, lambda: learner, replayed_epochs=records.epochs, stop_at_failure=False)
