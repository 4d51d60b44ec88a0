"""Chooses the peers that a node downloads from. The order is stable, so that downloads reuse their paths."""

import itertools
from collections import deque

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.reachability import OUTBOUND_ONLY, can_connect, is_public
from loom_mesh.chain.state import ChainState
from loom_mesh.network.interface import Transport
from loom_mesh.sync.downloads import MAX_SOURCE_COUNT
from loom_mesh.sync.server_roles import find_busy_nodes, has_many_servers

MAX_CLAIMANT_COUNT = 8
MAX_SCARCE_CLAIMANT_COUNT = 2
MAX_SILENT_SOURCE_COUNT = 16
MAX_APPLICANT_COUNT = 32
MAX_NEIGHBOR_COUNT = 12
MAX_LEAF_SOURCE_COUNT = 64  # Nodes that cannot punch holes relay nothing, and only a public node can use them.
STATE_SOURCE_RATIO = 3  # Other sources per public one. Nodes behind symmetric NATs need the public nodes' bytes.
NODES_PER_REFRESH_EPOCH = 128  # Listing the members takes linear time, and a few stale ones cost little.


def _interleave_keys(keys: list[bytes], other_keys: list[bytes], other_count: int) -> list[bytes]:
    """Put `other_count` of `other_keys` after each of `keys`."""
    rows = itertools.zip_longest(keys, *[iter(other_keys)] * other_count)
    return list(dict.fromkeys(filter(None, itertools.chain.from_iterable(rows))))


class SourceSelector:
    def __init__(self, transport: Transport, own_key: bytes, planned_bytes_per_second: float) -> None:
        self._transport, self._own_key, self._planned_bytes_per_second = transport, own_key, planned_bytes_per_second
        self.claimants: deque[bytes] = deque(maxlen=MAX_CLAIMANT_COUNT)  # They claim to have what this node lacks.
        self.applicants: dict[bytes, None] = {}  # The latest admitted peers without an account that have polled.
        self.neighbors: list[bytes] = []  # Their paths are open.
        self._version: tuple[int, int] | None = None
        self._public_keys: list[bytes] = []
        self._other_keys: list[bytes] = []
        self._unconnectable_keys: list[bytes] = []

    def list_sources(self, state: ChainState, is_stale: bool, is_bulk: bool) -> list[bytes]:
        """Public nodes answer sooner, but are busier. The members of a stale `state` may all have left."""
        self._refresh_members(state)
        # With so few public nodes, the reachability test can take a symmetric NAT for a punchable one.
        has_path = len(self._public_keys) > MAX_SCARCE_CLAIMANT_COUNT or any(
            map(self._transport.is_connected, self._other_keys[:MAX_SOURCE_COUNT])
        )
        if is_bulk and has_path and len(self._other_keys) > min(MAX_SOURCE_COUNT, 2 * len(self._public_keys)):
            keys = self._other_keys[: 2 * MAX_SOURCE_COUNT]
        elif has_many_servers(state) and not (is_bulk or is_stale):  # In a slow epoch, few public nodes have bytes.
            keys = _interleave_keys(self._other_keys[:MAX_SOURCE_COUNT], self._public_keys[:MAX_SOURCE_COUNT], 1)
            keys = [*self.neighbors[:MAX_NEIGHBOR_COUNT], *self.claimants, *keys]
        else:
            keys = [*self.claimants, *self._public_keys[:MAX_SOURCE_COUNT], *self._other_keys[:MAX_SOURCE_COUNT]]
        keys += filter(self._transport.has_relay, self._unconnectable_keys[:MAX_SOURCE_COUNT])
        contacts = self._transport.list_contacts()[: MAX_SOURCE_COUNT // 2] if is_stale or not keys else []
        return [key for key in dict.fromkeys(contacts + keys) if key != self._own_key]

    def list_ledger_sources(self, state: ChainState, is_stale: bool) -> list[bytes]:
        """For a ledger that is far behind. Its directory nodes may have left, so some sources need no lookup."""
        sources = self.list_sources(state, is_stale, is_bulk=False)
        if not (is_stale and has_many_servers(state)):
            return sources
        return _interleave_keys(sources, self._other_keys[:MAX_SOURCE_COUNT], STATE_SOURCE_RATIO)

    def drop_silent_sources(self, sources: list[bytes]) -> list[bytes]:
        """A download queries all sources in turn, so the departed members of an old state would hide the live peers.

        Polls keep trying the others.
        """
        claimants = list(dict.fromkeys(self.claimants))
        are_hidden = 0 < len(claimants) <= MAX_SCARCE_CLAIMANT_COUNT and len(sources) > MAX_SILENT_SOURCE_COUNT
        return claimants if are_hidden else sources

    def list_members(self, state: ChainState) -> list[bytes]:
        """Return all registered nodes to which this one can connect."""
        self._refresh_members(state)
        return self._other_keys + self._public_keys

    def list_successors(self, state: ChainState) -> list[bytes]:
        """Like `list_members`, but a node without a tested reachability presumes the one in the chain.

        A sole member has no peer to test it, and a handover to nobody would end at once.
        """
        members, node_id = self.list_members(state), state.find_node_id(self._own_key)
        if self._transport.get_reachability() or node_id is None:
            return members
        reachability, entries = state.accounts[node_id].profile.reachability, state.peer_table.entries
        others = (key for key in self._unconnectable_keys if key in entries)
        return members + [key for key in others if can_connect(reachability, entries[key].reachability)]

    def _refresh_members(self, state: ChainState) -> None:
        reachability = self._transport.get_reachability() or OUTBOUND_ONLY
        version = reachability, state.epoch // (1 + len(state.registry) // NODES_PER_REFRESH_EPOCH)
        if version == self._version:
            return
        self._version, self._public_keys, self._other_keys, self._unconnectable_keys = version, [], [], []
        busy_nodes = find_busy_nodes(state, self._planned_bytes_per_second)
        node_ids = sorted(shuffle_nodes(state.registry, "sources", self._own_key), key=busy_nodes.__contains__)
        leaf_keys = []
        for node_id in sorted(node_ids, key=state.missed_heartbeats.__contains__):
            key, other = state.accounts[node_id].identity.transport_key, state.accounts[node_id].profile.reachability
            if key != self._own_key and can_connect(reachability, other):
                (self._public_keys if is_public(other) else self._other_keys).append(key)
                leaf_keys += [] if can_connect(other, other) else [key]
            elif key != self._own_key:
                self._unconnectable_keys.append(key)
        if has_many_servers(state):
            self._other_keys = list(dict.fromkeys(leaf_keys[:MAX_LEAF_SOURCE_COUNT] + self._other_keys))
