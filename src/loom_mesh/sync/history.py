"""Keeps replicas of old deltas once the nodes that voted on them have mostly left.

Every node stores every ledger entry, and the deltas from its first snapshot on. For an older epoch, the block's beacon
ranks the reachable registered nodes, and the first `REPLICA_COUNT` fetch its delta. Nobody deletes a delta.
"""

from collections.abc import Iterator

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.config import MeshConfig
from loom_mesh.chain.records import LedgerEntry, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import count_hostile_nodes
from loom_mesh.chain.transition import ChainError
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.batches import get_round_seconds
from loom_mesh.sync.fetcher import BlobFetcher
from loom_mesh.sync.ledger import Ledger

REPLICA_COUNT = 8
SCANNED_EPOCHS_PER_ROUND = 32
REPAIR_TIMEOUT_ROUNDS = 16  # Without a part for this long, the scan moves on.


def _list_reachable_nodes(state: ChainState) -> list[int]:
    return list(state.roster.public_nodes)


def list_replica_nodes(state: ChainState, entry: LedgerEntry) -> tuple[int, ...]:
    """Return the nodes that must hold the delta of `entry`. A join or a departure replaces at most one of them."""
    return shuffle_nodes(_list_reachable_nodes(state), "replicas", entry.block.beacon_signature)[:REPLICA_COUNT]


def get_last_replicated_epoch(state: ChainState, config: MeshConfig) -> int:
    """Return the last epoch that fewer than `REPLICA_COUNT` honest reachable nodes have been registered since."""
    presence_epochs = state.reachable_presence_epochs
    needed_count = count_hostile_nodes(len(state.registry), config) + REPLICA_COUNT
    return presence_epochs[needed_count - 1] if needed_count <= len(presence_epochs) else state.epoch


class HistoryRepair:
    def __init__(self, context: NodeContext, archive: Archive, ledger: Ledger, fetcher: BlobFetcher) -> None:
        self._context, self._archive, self._ledger, self._fetcher = context, archive, ledger, fetcher
        self._timers = Timers(context.clock)
        self._scan = self._iterate_assigned_entries()
        self._pending: set[bytes] = set()

    def start(self) -> None:
        self._schedule_scan(1)

    def fetch_delta(self, entry: LedgerEntry) -> None:
        """Interrupt the repair for a delta that a client needs."""
        if not self._pending.isdisjoint(list_part_digests(entry.manifest)):
            return
        self._cancel_repair()
        self._request_parts(entry)
        self._schedule_scan(REPAIR_TIMEOUT_ROUNDS)

    def _cancel_repair(self) -> None:
        self._fetcher.cancel_fetches(self._handle_part)
        self._pending.clear()

    def _schedule_scan(self, round_count: float) -> None:
        self._timers.cancel("scan")
        self._timers.schedule("scan", round_count * get_round_seconds(self._context), self._continue_scan)

    def _iterate_assigned_entries(self) -> Iterator[LedgerEntry | None]:
        """Yield, without end, each scanned epoch's entry if this node must hold its delta, and otherwise None.

        The epochs in which the node ranks highest come first, so that a shortage of traffic thins all epochs equally.
        """
        context = self._context
        while True:
            for rank_count in (REPLICA_COUNT // 4, REPLICA_COUNT // 2, REPLICA_COUNT):
                yield None
                epochs = list(range(1, 1 + get_last_replicated_epoch(context.state, context.config)))
                context.random.shuffle(epochs)
                for epoch in epochs:
                    try:
                        entry = self._archive.read_entry(epoch)
                    except ChainError:
                        self._ledger.repair_entry(epoch)
                        yield None
                        continue
                    yield entry if context.node_id in list_replica_nodes(context.state, entry)[:rank_count] else None

    def _continue_scan(self) -> None:
        self._cancel_repair()
        is_current = self._ledger.is_caught_up and self._ledger.state.epoch == self._context.state.epoch
        for _ in range(SCANNED_EPOCHS_PER_ROUND if is_current else 0):
            if (entry := next(self._scan)) and self._request_parts(entry):
                break
        self._schedule_scan(REPAIR_TIMEOUT_ROUNDS if self._pending else 1)

    def _request_parts(self, entry: LedgerEntry) -> bool:
        """Return whether any part of the delta of `entry` is missing."""
        context, state = self._context, self._context.state
        self._pending = set(self._archive.list_missing_parts(entry))
        if not self._pending:
            return False
        voters = [
            node for node in _list_reachable_nodes(state) if state.accounts[node].presence_epoch < entry.block.epoch
        ]
        node_ids = {*list_replica_nodes(state, entry), *voters} - {context.node_id}
        holders = [context.get_peer(node_id) for node_id in sorted(node_ids)]
        for digest in sorted(self._pending) if holders else ():
            self._fetcher.fetch_blob(digest, context.plan.delta_part_bytes, self._handle_part, holders=holders)
        return True

    def _handle_part(self, digest: bytes) -> None:
        self._pending.discard(digest)
        self._schedule_scan(REPAIR_TIMEOUT_ROUNDS if self._pending else 0)
