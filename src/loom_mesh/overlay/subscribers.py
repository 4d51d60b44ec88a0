"""The nodes that have subscribed to this relay, and the limits on what it sends them."""

import math

from loom_mesh.chain.broadcast_trees import BroadcastTrees, Stream
from loom_mesh.network.messages import BroadcastSubscription, DeliveryMode

MIN_FAN_OUT = 3
# In multiples of the fan-out.
PUSH_FACTOR = 1.5
COPY_FACTOR = 2.5
SUBSCRIBER_FACTOR = 8


class Subscribers:
    def __init__(self, node_id: int | None, trees: BroadcastTrees) -> None:
        self._modes: dict[int, tuple[DeliveryMode, DeliveryMode]] = {}  # By node, the oldest first, and by `Stream`.
        self.nodes: list[list[int]] = [[] for _ in Stream]  # The planned children first.
        self.children: list[list[int]] = [[] for _ in Stream]
        self.update_trees(node_id, trees)

    def update_trees(self, node_id: int | None, trees: BroadcastTrees) -> None:
        """A relay may have to take over the leaves of another, so their even share counts as its fan-out too."""
        self._planned_children = [tree.list_children(node_id) for tree in trees.trees]
        self._fan_outs = [
            max(MIN_FAN_OUT, len(children), int(tree.leaf_fan_outs[node_id]) if tree.has_node(node_id) else 0)
            for tree, children in zip(trees.trees, self._planned_children, strict=True)
        ]
        self._modes = {node: modes for node, modes in self._modes.items() if trees.has_node(node)}
        self._sort_nodes()

    def get_limit(self, stream: Stream, factor: float) -> int:
        return math.ceil(factor * self._fan_outs[stream])

    def store_subscription(self, sender: int, subscription: BroadcastSubscription) -> bool:
        """Return whether `sender` has become a subscriber."""
        is_known = sender in self._modes
        self._modes[sender] = subscription.mode, subscription.operation_mode
        if not any(self._modes[sender]):
            del self._modes[sender]
        self._sort_nodes()
        return sender in self._modes and not is_known

    def _sort_nodes(self) -> None:
        """The planned children are served first, so hostile nodes cannot displace them."""
        planned, modes = self._planned_children, self._modes
        nodes = list(dict.fromkeys(node for nodes in (*planned, modes) for node in nodes if node in modes))
        for node in nodes[max(self.get_limit(stream, SUBSCRIBER_FACTOR) for stream in Stream) :]:
            del modes[node]
        for stream in Stream:
            nodes = [node for node in dict.fromkeys([*planned[stream], *modes]) if node in modes]
            children = [node for node in nodes if modes[node][stream] == DeliveryMode.PUSH]
            self.nodes[stream] = [node for node in nodes if modes[node][stream] != DeliveryMode.NONE]
            self.children[stream] = children[: self.get_limit(stream, PUSH_FACTOR)]
