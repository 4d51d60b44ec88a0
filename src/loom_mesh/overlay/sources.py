"""Selects the nodes to which this one subscribes: its planned parent in each tree, and drawn backups.

In each stream one source, the parent, pushes. Another replaces it if it is silent or late. The planned parent returns
after a delay that doubles, because the cause has often been further up the tree.
"""

import itertools
import random
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from loom_mesh.chain.broadcast_trees import BroadcastTrees, Stream
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.messages import BroadcastSubscription, DeliveryMode
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState

SOURCE_COUNT = 3
DRAWN_SOURCE_EPOCHS = 16
MAX_FAILED_SOURCE_COUNT = 8
MAX_DEMOTION_EPOCHS = 64
MAX_OMISSION_COUNT = 3  # A parent is replaced once other sources have supplied this many more items than it.
# By `Stream`, the earlier deliveries that count against omissions. Operations are repaired in bursts.
MAX_CREDIT_COUNTS = 0, 12


class _Demotion(NamedTuple):
    node_id: int
    end_epoch: int
    epoch_count: int


class Sources:
    def __init__(self, outbox: Outbox, local: LocalState, trees: BroadcastTrees, generator: random.Random) -> None:
        self._outbox, self._local, self._trees, self._random = outbox, local, trees, generator
        self._planned_nodes: list[list[int]] = [[] for _ in Stream]
        self._early_nodes: Sequence[int] = ()
        self._drawn_nodes: list[int] = []  # The oldest first.
        self._failed_nodes: deque[int] = deque(maxlen=MAX_FAILED_SOURCE_COUNT)  # They are drawn last.
        self._active_nodes: set[int] = set()  # Those that sent anything in this epoch.
        self._silent_epoch_counts: Counter[int] = Counter()
        self._parents: dict[Stream, int] = {}
        self._demotions: dict[Stream, _Demotion] = {}  # Of the planned parent.
        self._omission_counts: Counter[Stream] = Counter()
        self._sent_modes: dict[int, tuple[DeliveryMode, DeliveryMode]] = {}
        self._unsent_nodes: set[int] = set()  # The budget has refused their subscriptions.
        self.nodes: list[int] = []
        self.unanswered_nodes: set[int] = set()  # They have delivered nothing since a request.
        self.has_proven_source = False  # One has delivered in the previous epoch.

    def list_parents(self, stream: Stream) -> list[int]:
        """Return the source that pushes or, for a root, the other roots."""
        if self._is_root(stream):
            return self._planned_nodes[stream]
        return [self._parents[stream]] if stream in self._parents else []

    def list_nodes(self, stream: Stream) -> list[int]:
        """The relays of certificates are spared the operations, unless no backup can be drawn."""
        if stream == Stream.CONSENSUS or not self._drawn_nodes:
            return self.nodes
        return list(dict.fromkeys([*self._planned_nodes[stream], *self._drawn_nodes]))

    def list_needed_peers(self) -> list[int]:
        return [node for node in self.nodes if self._silent_epoch_counts[node].bit_count() <= 1]

    def handle_finalization(self, local: LocalState, trees: BroadcastTrees, early_sources: Sequence[int]) -> None:
        """`early_sources` push proposals and certificates besides the parent."""
        self._local, self._trees, node_id = local, trees, local.node_id
        active_nodes = self._active_nodes - self.unanswered_nodes
        silent_nodes = [node for node in self.nodes if node not in active_nodes]
        self._active_nodes, self.unanswered_nodes = set(), set()
        self._failed_nodes.extend(node for node in silent_nodes if node in self._drawn_nodes)
        for stream, parent in self._parents.items():
            if parent in silent_nodes:
                self._record_demotion(stream, parent)
        self._silent_epoch_counts = Counter({node: self._silent_epoch_counts[node] + 1 for node in silent_nodes})
        self._planned_nodes = [tree.list_sources(node_id) for tree in trees.trees]
        self._early_nodes = early_sources
        self._drawn_nodes = self._draw_backups(node_id) if node_id is not None and trees.has_node(node_id) else []
        self.nodes = list(dict.fromkeys(itertools.chain(*self._planned_nodes, self._drawn_nodes, early_sources)))
        self.has_proven_source = not active_nodes.isdisjoint(self.nodes)
        for stream in Stream:
            candidates = sorted(self.list_nodes(stream), key=lambda node: node not in active_nodes)
            self._select_parent(stream, candidates, silent_nodes)
        # A silent source may have restarted, or lost the subscription.
        self._send_changes(node for node in silent_nodes if self._silent_epoch_counts[node].bit_count() == 1)

    def renew_subscription(self, attempt: int) -> None:
        """Subscribe again to one source, which may have restarted and forgotten this node."""
        self._send_changes(self.nodes[attempt % (len(self.nodes) or 1) :][:1])

    def record_activity(self, node_id: int) -> None:
        if node_id in self.nodes:
            self._active_nodes.add(node_id)

    def record_delivery(self, stream: Stream, source: int, is_requested: bool) -> None:
        """`source` was the first to deliver an item."""
        if is_requested and source in self.list_nodes(stream):
            self._omission_counts[stream] += 1
            if self._omission_counts[stream] >= MAX_OMISSION_COUNT:
                self._replace_parent(stream, source)
        elif source == self._parents.get(stream):
            self._omission_counts[stream] = max(-MAX_CREDIT_COUNTS[stream], self._omission_counts[stream] - 1)

    def demote_parent(self, node_id: int) -> None:
        """`node_id` has sent an invalid message."""
        if node_id == self._parents.get(Stream.CONSENSUS):
            self._replace_parent(Stream.CONSENSUS, node_id)

    def adopt_source(self, node_id: int) -> None:
        """`node_id` has delivered before any source. It stays after this epoch only if a source has failed."""
        if len(self.nodes) <= SOURCE_COUNT:
            self._drawn_nodes.append(node_id)
            self.nodes = [*self.nodes, node_id]
            self._active_nodes.add(node_id)
            self._send_changes()

    def _is_root(self, stream: Stream) -> bool:
        return self._local.node_id in self._trees.trees[stream].roots

    def _is_demoted(self, stream: Stream, node_id: int) -> bool:
        if node_id not in self._planned_nodes[stream]:
            return node_id in self._failed_nodes and node_id in self._drawn_nodes
        demotion = self._demotions.get(stream)
        return demotion is not None and demotion.node_id == node_id and self._local.state.epoch < demotion.end_epoch

    def _draw_backups(self, node_id: int) -> list[int]:
        """Keep the working ones, but replace the oldest from time to time. No attacker can take a place in advance."""
        tree, planned = self._trees.trees[Stream.CONSENSUS], set(itertools.chain(*self._planned_nodes))
        count = max(1, SOURCE_COUNT - len(planned - self._silent_epoch_counts.keys()))
        nodes = [node for node in self._drawn_nodes if node not in planned and tree.can_connect(node_id, node)]
        nodes = [node for node in nodes if node not in self._failed_nodes]
        if (self._local.state.epoch + node_id) % DRAWN_SOURCE_EPOCHS == 0:
            del nodes[:1]
        excluded = {*planned, *nodes, *self._failed_nodes}
        candidates = itertools.chain(
            (node for node in tree.iterate_backups(node_id, self._random) if node not in excluded),
            (node for node in list(self._failed_nodes) if node not in planned and tree.can_connect(node_id, node)),
        )
        while len(nodes) < count and (node := next(candidates, None)) is not None:
            nodes += [node] * (node not in nodes)
            if node in self._failed_nodes:
                self._failed_nodes.remove(node)
        return nodes[:count]

    def _select_parent(self, stream: Stream, candidates: list[int], silent_nodes: list[int]) -> None:
        previous = self._parents.pop(stream, None)
        if candidates and not self._is_root(stream):
            nodes = [*self._planned_nodes[stream], *(node for node in candidates if node == previous), *candidates]
            self._parents[stream] = min(nodes, key=lambda node: (node in silent_nodes, self._is_demoted(stream, node)))
        if self._parents.get(stream) != previous:
            self._omission_counts[stream] = 0

    def _replace_parent(self, stream: Stream, source: int) -> None:
        """Prefer `source`, unless it is the parent, which then announces what it should push."""
        parent = self._parents.get(stream)
        others = [node for node in self.list_nodes(stream) if node != parent and not self._is_demoted(stream, node)]
        if parent is None or (source == parent and not others):
            return
        source = min(others, key=self._silent_epoch_counts.__getitem__) if source == parent else source
        self._record_demotion(stream, parent)
        self._parents[stream], self._omission_counts[stream] = source, 0
        self._send_changes()

    def _record_demotion(self, stream: Stream, parent: int) -> None:
        if parent in self._planned_nodes[stream]:
            epoch, demotion = self._local.state.epoch, self._demotions.get(stream)
            count = 2
            if demotion and demotion.node_id == parent and epoch < demotion.end_epoch + DRAWN_SOURCE_EPOCHS:
                count = min(MAX_DEMOTION_EPOCHS, 2 * demotion.epoch_count)
            self._demotions[stream] = _Demotion(parent, epoch + count, count)
        elif parent in self._drawn_nodes and parent not in self._failed_nodes:
            self._failed_nodes.append(parent)

    def _get_modes(self, node_id: int) -> tuple[DeliveryMode, DeliveryMode]:
        return self._get_mode(Stream.CONSENSUS, node_id), self._get_mode(Stream.OPERATIONS, node_id)

    def _get_mode(self, stream: Stream, node_id: int) -> DeliveryMode:
        if self._parents.get(stream) == node_id or (stream == Stream.CONSENSUS and node_id in self._early_nodes):
            return DeliveryMode.PUSH
        return DeliveryMode.ANNOUNCE if node_id in self.list_nodes(stream) else DeliveryMode.NONE

    def _send_changes(self, renewed_nodes: Iterable[int] = ()) -> None:
        nodes = [
            node for node in (*self.nodes, *self._sent_modes) if self._sent_modes.get(node) != self._get_modes(node)
        ]
        for node_id in dict.fromkeys([*nodes, *renewed_nodes, *sorted(self._unsent_nodes)]):
            self._unsent_nodes.discard(node_id)
            mode, operation_mode = self._get_modes(node_id)
            subscription = BroadcastSubscription(mode, self._local.state.epoch + 1, operation_mode)
            self._outbox.send_message(
                [node_id], subscription, TrafficAccount.CONSENSUS, on_refused=self._unsent_nodes.add
            )
        self._sent_modes = {node_id: self._get_modes(node_id) for node_id in self.nodes}
