"""Runs in a node's process, and explains each of its traffic windows that comes near the cap. No verdict uses it."""

from collections import Counter

from loom_mesh.chain.broadcast_trees import Stream, create_broadcast_trees
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.reachability import is_public
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.vote_tree import get_aggregators
from loom_mesh.network.messages import Message
from loom_mesh.node.core import NodeCore
from loom_mesh.testbed.checker.history import Counters, WindowItemized
from loom_mesh.testbed.simulator.endpoint import classify_payload

MIN_ITEMIZED_SHARE = 0.9  # Of the cap.
REMAINDER_LABEL = "headers, transport and duplicates"


def _list_roles(state: ChainState, node_id: int | None, plan: Plan) -> tuple[str, ...]:
    """Return the node's roles in the epoch after `state`."""
    if node_id is None or node_id not in state.registry:
        return ("unregistered",)
    assignment, trees = state.assignments[0], create_broadcast_trees(state, plan.uplink_bytes_per_second)
    roles = {
        "public": is_public(state.accounts[node_id].profile.reachability),
        "leader": node_id == assignment.get_leader(0),
        "aggregator": node_id in get_aggregators(state, plan.uplink_bytes_per_second),
        "merger": assignment.find_group(node_id) in assignment.mergers,
        **{
            f"{stream.name.lower()} relay to {count}": True
            for stream in Stream
            if (count := trees.count_children(node_id, stream))
        },
    }
    return tuple(role for role, has_role in roles.items() if has_role)


class WindowItemizer:
    def __init__(self, core: NodeCore, counters: Counters) -> None:
        self._core, self._state = core, core.tip.state
        self._sent_bytes = Counter[str]()
        self._received_payloads: list[bytes] = []  # They are decoded only for the few windows that need it.
        self._start_window(core.tip.state.epoch, counters)

    def record_sent_datagram(self, label: str, message: Message | None, byte_count: int) -> None:
        self._sent_bytes[label] += byte_count

    def record_received_payload(self, payload: bytes) -> None:
        self._received_payloads.append(payload)

    def record_finalization(self) -> None:
        self._state = self._core.tip.state

    def end_window(self, time: float, epoch: int, counters: Counters) -> WindowItemized | None:
        if epoch <= self._epoch:
            return None
        sent_bytes = counters.sent_bytes - self._counters.sent_bytes
        received_bytes = counters.received_bytes - self._counters.received_bytes
        total_bytes = sent_bytes + received_bytes - (counters.flood_bytes - self._counters.flood_bytes)
        cap_share, window = total_bytes / (epoch - self._epoch) / self._core.local.plan.traffic_cap_bytes, None
        if cap_share >= MIN_ITEMIZED_SHARE:
            received = Counter[str]()
            for payload in self._received_payloads:
                received[classify_payload(payload)[0]] += len(payload)
            items = _add_remainder(self._sent_bytes, sent_bytes), _add_remainder(received, received_bytes)
            roles = _list_roles(self._state, self._core.local.node_id, self._core.local.plan)
            window = WindowItemized(time, self._core.settings.name, epoch, round(cap_share, 4), roles, *items)
        self._start_window(epoch, counters)
        return window

    def _start_window(self, epoch: int, counters: Counters) -> None:
        self._epoch, self._counters = epoch, counters
        self._sent_bytes.clear()
        self._received_payloads.clear()
        classify_payload.cache_clear()


def _add_remainder(byte_counts: Counter[str], total_bytes: int) -> dict[str, int]:
    return dict((byte_counts + Counter({REMAINDER_LABEL: total_bytes - byte_counts.total()})).most_common())
