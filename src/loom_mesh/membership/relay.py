"""Carries registrations and departures to the next leaders, whose input stays bounded however many nodes send them.

A registration enters a tree of the public nodes at random ones, each of which forwards only a few per epoch.
Those beyond that quota take part in a random draw for the next epoch's quota, so sending first blocks nobody.
A departure goes to the collectors of its author's range of the registry, which aggregate the signatures.
"""

import math
from collections import Counter

from msgspec.structs import replace

from loom_mesh.chain.operations import StateEditor
from loom_mesh.chain.reachability import can_connect
from loom_mesh.chain.records import Join, Presence
from loom_mesh.chain.state import Assignment, ChainState
from loom_mesh.membership.pool import is_redundant_presence
from loom_mesh.overlay.local_state import LocalState

FAN_IN = 6
MAX_FORWARDED_COUNT = 2  # Per epoch, of Joins and of Presences each.
REGISTRATION_PAIR_BYTES = 540  # A Join and a Presence in their datagrams.
DEPARTURE_RANGE_SIZE = 64
MAX_DEPARTURE_SENDER_COUNT = 16  # A range has a second collector if the leader then hears no more than this many.


def list_forwarders(state: ChainState, node_id: int, leaders: list[int]) -> list[int]:
    """Return the relay of each open epoch that forwards for `node_id`, unless it can connect to one of `leaders`."""
    own, *others = (state.accounts[node].profile.reachability for node in (node_id, *leaders))
    if any(can_connect(own, other) for other in others):
        return []
    return [item.relays[node_id % len(item.relays)] for item in state.assignments]


def list_departure_collectors(assignment: Assignment, registry_index: int) -> tuple[int, ...]:
    range_count = math.ceil(len(assignment.registry) / DEPARTURE_RANGE_SIZE)
    size = 2 if 2 * range_count <= MAX_DEPARTURE_SENDER_COUNT else 1
    committees = assignment.draw_committees(range_count, size, "departures", is_public=True)
    return committees[registry_index // DEPARTURE_RANGE_SIZE] or assignment.relays[:1]


def count_top_relays(local: LocalState) -> int:
    return max(FAN_IN, local.plan.body_bytes // (MAX_FORWARDED_COUNT * REGISTRATION_PAIR_BYTES))


def estimate_relayed_bytes(local: LocalState, is_leader: bool) -> int:
    """Return the most bytes of registrations that relays forward to this node in one epoch."""
    relays, top_count = local.state.assignments[-1].relays, count_top_relays(local)
    first_child = top_count + FAN_IN * relays.index(local.node_id) if local.node_id in relays else len(relays)
    sender_count = len(relays[first_child : first_child + FAN_IN]) + is_leader * len(relays[:top_count])
    return sender_count * MAX_FORWARDED_COUNT * REGISTRATION_PAIR_BYTES


class RegistrationFilter:
    """Decides which registrations this node forwards during one epoch."""

    def __init__(self, local: LocalState, state: ChainState) -> None:
        """`state` includes the bodies that are published but not final."""
        self._local, self._state = local, state
        # An author can be one epoch ahead of this node.
        self._editor = StateEditor(
            local.rules.genesis, local.rules.scheme, replace(state, epoch=state.epoch + 1).inherit_caches(state)
        )
        self._forwarded_counts: Counter[type] = Counter()
        self._received_counts: Counter[bytes] = Counter()
        self.deferred: dict[Join | Presence, None] = {}  # They arrived after the quota of their kind was used.

    def select_receivers(self, sender_key: bytes | None, operation: Join | Presence, leaders: list[int]) -> list[int]:
        """`sender_key` is None for an operation that the previous epoch deferred."""
        local, relays = self._local, self._state.assignments[-1].relays
        if local.node_id not in relays or is_redundant_presence(self._state, operation):
            return []
        has_quota = self._forwarded_counts[type(operation)] < MAX_FORWARDED_COUNT
        if sender_key is not None:
            self._received_counts[sender_key] += 1
            if self._received_counts[sender_key] > 2 * MAX_FORWARDED_COUNT + 1:
                return []
            if not has_quota:
                self.deferred[operation] = None
        if not (has_quota and self._editor.apply_operation(operation)):
            return []
        self._forwarded_counts[type(operation)] += 1
        top_count = count_top_relays(local)
        position = relays.index(local.node_id)
        return leaders if position < top_count else [relays[(position - top_count) // FAN_IN]]
