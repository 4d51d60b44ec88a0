"""Lengthens the epochs while a peer that only a few nodes can serve stays behind.

A chain that grows as fast as those nodes can send would outrun every download. Only they see the requests, so they
ask the registry to delay its commit votes.
"""

import math
from dataclasses import dataclass

from loom_mesh.chain.departures import MIN_REGISTRY_SIZE
from loom_mesh.chain.reachability import OUTBOUND_ONLY
from loom_mesh.chain.state import ChainState
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import ChunkAction, ChunkRequest
from loom_mesh.network.messages import SlowdownRequest
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.layout import StorageLayout
from loom_mesh.sync.peers import MAX_RESPONSIVE_PEERS, insert_bounded
from loom_mesh.sync.streams import Stream

MAX_SERVER_COUNT = 2
MAX_MINORITY_SERVER_COUNT = 8  # They relay for all other nodes, and some may be slow or hostile.
MAX_NODE_COUNT = 64  # Each registered node gets every SlowdownRequest.
MIN_DOWNLOAD_EPOCHS = 12  # A shorter catch-up slows nothing, unless its server has a backlog.
MAX_IDLE_EPOCHS = 8  # Between two requests of one catch-up.
REQUEST_LIFETIME_EPOCHS = 6
MAX_EPOCH_GROWTH = 1.75  # Of the usual epoch. Nodes treat a longer one as overdue.
TRANSFER_COUNT = 4  # A slow epoch lets the planned uplink send this many deltas and entries...
MIN_SLOW_EPOCH_SECONDS = 1.0  # ...and a follower make the round trips that one of them takes.
# A peer may never catch up, and a server may lie. So each server has a token bucket of slow epochs, which holds
# those of one snapshot, and these.
EXTRA_TOKEN_COUNT = 64
TOKENS_PER_EPOCH = 1 / 8


@dataclass
class _Slowdown:
    token_count: float
    end_epoch: int = 0


def _is_scarce_server(state: ChainState, node_id: int | None) -> bool:
    servers = state.registry if len(state.registry) < MIN_REGISTRY_SIZE else state.roster.public_nodes
    max_count = MAX_MINORITY_SERVER_COUNT if 2 * len(servers) < len(state.registry) else MAX_SERVER_COUNT
    is_scarce = len(state.registry) < MIN_REGISTRY_SIZE or len(servers) <= max_count
    return is_scarce and len(state.registry) <= MAX_NODE_COUNT and node_id in servers


def _has_overloaded_servers(state: ChainState) -> bool:
    """Return whether one or two public nodes must each send every delta to several members behind symmetric NATs."""
    servers = state.roster.public_nodes
    is_scarce = 0 < len(servers) <= MAX_SERVER_COUNT and len(state.registry) <= MAX_NODE_COUNT
    if not is_scarce or state.assignments[0].era.group_count == 1:
        return False
    dependent_count = sum(state.accounts[node_id].profile.reachability == OUTBOUND_ONLY for node_id in state.registry)
    return dependent_count > len(servers)


def _is_dependent_download(state: ChainState, peer: bytes, request: ChunkRequest) -> bool:
    node_id, key = state.find_node_id(peer), request.key
    if request.action == ChunkAction.CANCEL or (node_id in state.registry and key.index >= state.epoch):
        return False
    if len(state.registry) < MIN_REGISTRY_SIZE:
        return key.stream in (Stream.ENTRY, Stream.DELTA, Stream.SNAPSHOT)
    may_be_symmetric = node_id is None or state.accounts[node_id].profile.reachability == OUTBOUND_ONLY
    return may_be_symmetric and key.stream in (Stream.DELTA, Stream.SNAPSHOT)


class Backpressure:
    def __init__(self, outbox: Outbox, layout: StorageLayout) -> None:
        self._outbox, self._layout = outbox, layout
        self._downloads: dict[bytes, tuple[int, int]] = {}  # By peer, the epochs of its first and latest request.
        self._slowdowns: dict[int, _Slowdown] = {}  # By the server that has requested it.
        self._max_token_count = EXTRA_TOKEN_COUNT + layout.snapshot_bytes / layout.epoch_bytes

    def record_chunk_request(
        self, local: LocalState, peer: bytes, request: ChunkRequest, backlog_seconds: float
    ) -> None:
        """`peer` has an account or a ticket. This node's uplink needs `backlog_seconds` for all but its bulk data."""
        state = local.state
        if local.node_id is None or not (
            _is_scarce_server(state, local.node_id) and _is_dependent_download(state, peer, request)
        ):
            return
        first_epoch, latest_epoch = self._downloads.get(peer, (state.epoch, state.epoch))
        first_epoch = first_epoch if state.epoch - latest_epoch <= MAX_IDLE_EPOCHS else state.epoch
        insert_bounded(self._downloads, peer, (first_epoch, state.epoch), MAX_RESPONSIVE_PEERS)
        own = self._slowdowns.get(local.node_id)
        is_expiring = own is None or own.end_epoch - state.epoch <= REQUEST_LIFETIME_EPOCHS // 2
        # Behind such a backlog, a member only loses further epochs, and soon its registration.
        is_starved = backlog_seconds > local.timing.epoch_seconds and state.find_node_id(peer) in state.registry
        if is_expiring and (is_starved or state.epoch - first_epoch >= MIN_DOWNLOAD_EPOCHS):
            self.handle_slowdown_request(state, local.node_id)
            self._outbox.send_message(state.registry, SlowdownRequest(), TrafficAccount.POLLING)

    def handle_slowdown_request(self, state: ChainState, sender: int) -> None:
        if _is_scarce_server(state, sender):
            slowdown = self._slowdowns.get(sender) or _Slowdown(self._max_token_count)
            slowdown.end_epoch = state.epoch + REQUEST_LIFETIME_EPOCHS
            insert_bounded(self._slowdowns, sender, slowdown, MAX_NODE_COUNT)

    def open_epoch(self, local: LocalState) -> float:
        """Return the earliest time for a commit vote in the epoch after `local.state`."""
        is_slow = False
        for server, slowdown in self._slowdowns.items():
            is_charged = local.state.epoch < slowdown.end_epoch and slowdown.token_count >= 1
            refill = TOKENS_PER_EPOCH * _is_scarce_server(local.state, server)  # Colluders could otherwise take turns.
            slowdown.token_count = min(self._max_token_count, slowdown.token_count + refill - is_charged)
            is_slow |= is_charged
        if not (is_slow or _has_overloaded_servers(local.state)):
            return -math.inf
        transfer_seconds = TRANSFER_COUNT * self._layout.epoch_bytes / local.plan.uplink_bytes_per_second
        seconds = min(
            max(transfer_seconds, is_slow * MIN_SLOW_EPOCH_SECONDS), MAX_EPOCH_GROWTH * local.timing.epoch_seconds
        )
        return self._outbox.time() + seconds
