"""Serves nodes that are behind, with the link time and the bytes that this node's own epoch leaves.

Equal shares would let every download of a burst fall behind the chain. All servers therefore admit few downloads at a
time, in the same order. A node with an account that lacks few epochs bypasses that order. Requests of voters have
slots of their own, since at steady churn a download is always waiting.

A mesh with many servers needs no guaranteed shares. There, only a voter's request competes with the exchange.
"""

import functools
import heapq
from collections import Counter
from dataclasses import dataclass

from loom_mesh.chain.departures import MIN_REGISTRY_SIZE
from loom_mesh.chain.reachability import OUTBOUND_ONLY, can_connect, is_public
from loom_mesh.chain.state import ChainState
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import ChunkAction, ChunkKey, ChunkRequest, ChunkStatus
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.overlay.chunk_server import MIN_QUEUE_BYTES, STATUS_BYTES, ChunkServer, estimate_wire_bytes
from loom_mesh.overlay.effects import Outbox
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.catch_up.daily_allowance import DailyAllowance
from loom_mesh.sync.chunk_source import ChunkSource
from loom_mesh.sync.downloads import MAX_SOURCE_COUNT
from loom_mesh.sync.server_roles import has_many_servers
from loom_mesh.sync.streams import Stream

MAX_ADMITTED_COUNT = 3
NODES_PER_ADMISSION = 32  # A smaller mesh cannot feed two downloads faster than its chain grows.
MAX_DOWNLOAD_COUNT = 256
IDLE_TIMEOUT_WINDOWS = 3  # An admitted download that sends no request for this long yields its slot.
RETENTION_WINDOWS = 32  # Of an idle download's rank, and of its snapshot.
STARVED_EPOCH_COUNT = 24  # Idle servers end a usual download sooner. Only a longer one gets a busy server's quota.
MIN_LIMITED_SERVER_COUNT = 3  # Fewer public nodes serve as much as their budgets allow.
MAX_SCARCE_PUBLIC_SHARE = 1 / 3
LONG_PAUSE_WINDOWS = 16  # A shorter pause spends its renewals only on registered nodes.
MAX_VOTER_LAG_EPOCHS = 3
STALLED_WINDOW_COUNT = 2  # From this overdue window on, registered nodes with a longer lag count as voters too.
MAX_URGENT_LAG_EPOCHS = 16
PREFERRED_LAGGING_COUNT = 2  # Of the nodes that bypass the order, these get a busy server's last bytes.
URGENT_QUOTA_EPOCHS = 4  # Of deltas and entries, per requester.
QUOTA_DOWNLOAD_COUNT = 4  # A requester ranks lower once it has drawn this server's share of this many downloads.
# Even if no link is ever idle, downloads get this multiple of the chain's growth, and this share of each uplink.
GUARANTEED_GROWTH_FACTOR = 2
GUARANTEED_UPLINK_SHARE = 0.25
MIN_USED_SHARE = 0.25  # A window in which downloads draw less of that adds slots.
LOW_RANK_COST_FACTOR = 5  # Repair, and requesters beyond their quota, are guaranteed only a fifth of that.
REPAIR_QUOTA_PARTS = 16  # Repairing nodes alternate after this much.
# Nodes that still vote lack little, so their requests may be a drain. These limit them per window.
VOTER_WINDOW_PARTS = 2  # Each, in addition to this server's share of the urgent quota.
MAX_COPY_COUNT = 2  # Of one chunk to one peer, until the limits of voters renew.
MAX_REFUSAL_COUNT = 2  # To one peer beyond those limits, which is as many requests as it has open.
REFUSAL_RESERVE_BYTES = 10 * STATUS_BYTES  # For a chunk's headers, and four more requests with their refusals.
VOTER_RENEWAL_WINDOWS = 4  # In an overdue epoch, only every this many windows renew the limits.
MAX_SHORTAGE_COUNT = 16  # Of windows too full for one chunk, less the others. From half of it, SYNC has a quota.
# Shares of a requester's usage that each window subtracts.
URGENT_USAGE_DECAY = 1 / 16
DOWNLOAD_USAGE_DECAY = 1 / 256


@dataclass
class _Download:
    start_index: int  # The snapshot interval of its first request, on which servers mostly agree.
    key: ChunkKey  # The next window offers it.
    epoch_count: int = 0
    idle_window_count: int = 0
    is_repair: bool = False


class SyncServer:
    def __init__(self, outbox: Outbox, transport: Transport, archive: Archive, state: ChainState) -> None:
        self._archive, self._transport, self._chunks, self._state = archive, transport, ChunkSource(archive), state
        create_server = functools.partial(ChunkServer[bytes], outbox, transport, TrafficAccount.SYNC, Peer)
        create_server = functools.partial(create_server, self._read_chunk)
        self._urgent_server = create_server(self._get_urgent_priority)
        self._urgent_server.estimate_size = self._estimate_affordable_size
        self._idle_server = create_server(lambda key: Priority.BACKGROUND)
        self._idle_server.estimate_size = self._estimate_admitted_size
        self._unreadable_key: ChunkKey | None = None  # A large chunk is offered before it is read.
        self._downloads: dict[bytes, _Download] = {}
        self._urgent_bytes: Counter[bytes] = Counter()
        self._download_bytes: Counter[bytes] = Counter()
        self._outbox, daily_bytes = outbox, archive.rules.genesis.config.mesh.daily_traffic_bytes
        self._allowance = DailyAllowance(daily_bytes, transport, outbox.time) if daily_bytes else None
        self._refusal_counts: Counter[bytes] = Counter()
        self._voter_bytes: Counter[bytes] = Counter()
        self._copy_counts: Counter[tuple[bytes, bytes | ChunkKey]] = Counter()  # By peer, and digest or key.
        self._window_bytes = self._urgent_voter_bytes = self._overdue_count = 0
        self._follows_overdue_window = False
        self._epoch_bytes = 0  # Served since the latest block, entries included.
        self._lagging_peers: Counter[bytes] = Counter()  # They lack too much to vote. With the remaining windows.
        self._snapshot_pins: dict[int, int] = {}  # By epoch, the remaining windows.
        self._quota_bytes = archive.layout.snapshot_bytes
        self._extra_slot_count = self._admitted_bytes = self._affordable_bytes = 0
        self._shortage_count = self._min_quota_bytes = 0
        self._guaranteed_bytes = [0.0, 0.0]  # By `is_repair`.
        self.is_busy = False  # This node has a heavy role, and enough others have none. It serves only what is urgent.
        self.unmeasured_bytes = 0  # What this node relays of operations per epoch. The spare bytes include it.

    def list_requested_snapshots(self) -> list[int]:
        return sorted(self._snapshot_pins, reverse=True)

    def start_window(self, state: ChainState, epoch_seconds: float, checkpoint_bytes: int) -> None:
        was_overdue = self._is_overdue()
        is_overdue = state is self._state and not state.is_finished and state.epoch > 0
        self._follows_overdue_window = self._overdue_count > 0
        self._overdue_count, self._window_bytes = (self._overdue_count + 1) * is_overdue, 0
        self._epoch_bytes *= is_overdue
        self._state, layout = state, self._archive.layout
        self._update_min_quota()
        if self._allowance:
            self._allowance.update_balance()
        server_count = min(MAX_SOURCE_COUNT, len(state.registry))
        download_bytes = checkpoint_bytes + layout.segment_epochs * layout.epoch_bytes
        self._quota_bytes = QUOTA_DOWNLOAD_COUNT * download_bytes // server_count
        guaranteed_bytes = GUARANTEED_UPLINK_SHARE * self._transport.uplink_bytes_per_second * epoch_seconds
        guaranteed_bytes += GUARANTEED_GROWTH_FACTOR * layout.epoch_bytes / server_count
        if any(map(self._reaches_only_public_nodes, self._list_active_peers(is_repair=False))):
            guaranteed_bytes = max(guaranteed_bytes, self._count_dependent_bytes())
        if not was_overdue:
            offered_bytes = min(guaranteed_bytes, self._affordable_bytes)
            self._adjust_slot_count(is_underused=self._admitted_bytes < MIN_USED_SHARE * offered_bytes)
        self._admitted_bytes = 0
        self._affordable_bytes = self._transport.budget.get_available_bytes(TrafficAccount.SYNC)
        self._guaranteed_bytes = [min(0, balance) + guaranteed_bytes for balance in self._guaranteed_bytes]
        if self._overdue_count % VOTER_RENEWAL_WINDOWS == 0:
            self._voter_bytes, self._urgent_voter_bytes, self._copy_counts = Counter(), 0, Counter()
            self._refusal_counts.clear()
        self._urgent_bytes = _decay_usage(self._urgent_bytes, URGENT_USAGE_DECAY)
        decay_share = DOWNLOAD_USAGE_DECAY * server_count / len(state.registry)  # A drain can use every server.
        self._download_bytes = _decay_usage(self._download_bytes, decay_share)
        self._snapshot_pins = {epoch: count - 1 for epoch, count in self._snapshot_pins.items() if count}
        self._lagging_peers -= Counter(self._lagging_peers.keys())
        admitted = self._list_admitted_peers()
        for peer, download in list(self._downloads.items()):
            download.epoch_count += not is_overdue
            download.idle_window_count += peer in admitted or download.idle_window_count >= IDLE_TIMEOUT_WINDOWS
            if self._get_rank(peer)[0]:  # The decay must not return it to the front.
                download.start_index = state.epoch // layout.state_interval_epochs
            if download.idle_window_count > RETENTION_WINDOWS:
                del self._downloads[peer]
        for server in (self._urgent_server, self._idle_server):
            server.start_window()
        for peer in self._list_admitted_peers():  # Their queries may have backed off for a long time.
            self._answer_request(peer, ChunkRequest(self._downloads[peer].key, ChunkAction.QUERY))

    def handle_request(self, peer: bytes, request: ChunkRequest) -> bool:
        """Return False if this node lacks the chunk."""
        key = request.key
        if request.action == ChunkAction.CANCEL or (size := self._chunks.estimate_size(key)) is None:
            self._idle_server.handle_request(peer, request)
            return request.action == ChunkAction.CANCEL
        if self._exceeds_voter_limit(peer, key) or self._copy_counts[peer, key.digest or key] >= MAX_COPY_COUNT:
            self._refuse_request(peer, request)
            return True
        if key.stream == Stream.SNAPSHOT and key.index in self._archive.store.list_snapshots():
            self._snapshot_pins[key.index] = RETENTION_WINDOWS
        if not self._bypasses_order(peer, key):
            start_index = self._state.epoch // self._archive.layout.state_interval_epochs
            download = self._downloads.setdefault(peer, _Download(start_index, key))
            if key.stream != Stream.ENTRY or download.key.stream not in (Stream.DELTA, Stream.SNAPSHOT):
                download.key = key  # Those two streams wait for the next window's offer, and entries do not.
            download.idle_window_count = 0
            download.is_repair = self._is_voting(peer)
            if len(self._downloads) > MAX_DOWNLOAD_COUNT:
                del self._downloads[max(self._downloads, key=self._get_rank)]
            if peer in self._list_admitted_peers():  # A query counts too, since it holds a slot.
                self._download_bytes[peer] += size
        elif key.stream == Stream.DELTA and key.index <= self._state.epoch - MAX_VOTER_LAG_EPOCHS:
            self._lagging_peers[peer] = IDLE_TIMEOUT_WINDOWS
        self._unreadable_key = None
        self._answer_request(peer, request)
        return self._unreadable_key != key

    def _refuse_request(self, peer: bytes, request: ChunkRequest) -> None:
        """After an offer, silence would cost the peer a timeout. A peer that keeps requesting gets no more replies."""
        if request.action == ChunkAction.SEND and self._refusal_counts[peer] < MAX_REFUSAL_COUNT:
            self._refusal_counts[peer] += 1
            self._outbox.send_to_peer(Peer(peer), ChunkStatus(request.key, False), TrafficAccount.SYNC)

    def _read_chunk(self, peer: bytes, key: ChunkKey) -> bytes | None:
        if (data := self._chunks.read_chunk(key)) is None:
            self._unreadable_key = key
        return data

    def _update_min_quota(self) -> None:
        """Under a small cap, the usual traffic can leave no window with room for one chunk.

        Downloads and repair, in both directions, would then never advance.
        """
        budget, plan = self._transport.budget, self._archive.rules.genesis.plan
        chunk_bytes = estimate_wire_bytes(max(plan.chunk_bytes, plan.entry_bytes, plan.delta_part_bytes))
        needed_bytes = chunk_bytes + self._archive.layout.delta_bytes // 2
        if not self._overdue_count:
            step = 1 if budget.count_spare_bytes() < needed_bytes else -1
            self._shortage_count = max(0, min(MAX_SHORTAGE_COUNT, self._shortage_count + step))
        is_short = 2 * self._shortage_count >= MAX_SHORTAGE_COUNT and not (self._is_overdue() or self.is_busy)
        if is_short or self._min_quota_bytes or has_many_servers(self._state):
            self._min_quota_bytes = is_short * (needed_bytes + plan.urgent_sync_bytes)
            budget.sync_guarantee_bytes = self._min_quota_bytes

    def _adjust_slot_count(self, is_underused: bool) -> None:
        """Requesters that hold a slot and draw almost nothing must not block the others."""
        count = self._extra_slot_count
        count = count + 1 + count // 2 if is_underused else count - 1
        self._extra_slot_count = max(0, min(count, len(self._list_active_peers(is_repair=False)) - 1))

    def _answer_request(self, peer: bytes, request: ChunkRequest) -> None:
        key, is_admitted = request.key, peer in self._list_admitted_peers()
        is_urgent = self._bypasses_order(peer, key) or (is_admitted and self._is_urgent(peer, key))
        is_dependent = self._reaches_only_public_nodes(peer)
        plan = self._archive.rules.genesis.plan
        has_quota, quota_bytes = is_urgent or is_dependent, plan.urgent_sync_bytes
        if is_dependent and (peer in self._lagging_peers or not self._is_voting(peer)):
            quota_bytes = max(quota_bytes, self._count_dependent_bytes())
        if self._is_overdue():  # Only voters are served, and a missing part can be what fails the views.
            has_quota, quota_bytes = self._is_voter_request(peer, key), plan.max_sync_bytes + plan.voter_sync_bytes
        has_quota &= not self.is_busy or self._is_voter_request(peer, key)
        self._transport.budget.sync_guarantee_bytes = max(self._min_quota_bytes, has_quota * quota_bytes)
        is_repair = is_admitted and self._downloads[peer].is_repair
        balance = self._guaranteed_bytes[is_repair]
        is_guaranteed = is_admitted and balance > 0 and not self._serves_only_spare_bytes()
        server = self._urgent_server if is_urgent or is_guaranteed else self._idle_server
        # The queue of a public node is rarely short, and a peer that can reach no other would be refused for good.
        server.min_queue_bytes = MIN_QUEUE_BYTES + is_dependent * self._archive.layout.delta_bytes
        previous_bytes = server.sent_data_bytes
        server.handle_request(peer, request)
        sent_bytes = server.sent_data_bytes - previous_bytes
        self._epoch_bytes += sent_bytes
        if sent_bytes:
            self._copy_counts[peer, key.digest or key] += 1
        if sent_bytes and is_dependent and self._min_quota_bytes:
            # Under a small cap, a peer's inbound quota holds too few requests for its only server to outrun the chain.
            self._transport.expect_bytes(peer, STATUS_BYTES)
        self._window_bytes += sent_bytes * (key.stream != Stream.ENTRY)
        self._admitted_bytes += sent_bytes * (is_admitted and not is_repair)
        if self._is_voting(peer):
            self._voter_bytes[peer] += estimate_wire_bytes(sent_bytes)
            self._urgent_voter_bytes += is_urgent * sent_bytes
        if is_urgent:
            self._urgent_bytes[peer] += sent_bytes
        elif sent_bytes:  # Idle time adds no debt beyond one chunk.
            cost = sent_bytes * (LOW_RANK_COST_FACTOR if is_repair or self._get_rank(peer)[0] else 1)
            self._guaranteed_bytes[is_repair] = min(balance, max(0, balance) - cost)

    def _get_urgent_priority(self, key: ChunkKey) -> Priority:
        """Priorities are strict, so these limited bytes must precede all traffic that can fill a link.

        Gossip and short parts can do that. With one group no sketch travels, and so can votes.
        """
        if self._serves_only_spare_bytes():
            is_recent = key.index > self._state.epoch - MAX_VOTER_LAG_EPOCHS
            return Priority.BULK if is_recent and key.stream in (Stream.ENTRY, Stream.DELTA) else Priority.BACKGROUND
        is_control = key.stream == Stream.ENTRY or self._state.assignments[0].era.group_count == 1
        return Priority.CONTROL if is_control else Priority.URGENT

    def _is_urgent(self, peer: bytes, key: ChunkKey) -> bool:
        is_recent = key.stream == Stream.DELTA and key.index > self._state.epoch - MAX_URGENT_LAG_EPOCHS
        has_quota = self._urgent_bytes[peer] < URGENT_QUOTA_EPOCHS * self._archive.layout.epoch_bytes
        return has_quota and (is_recent or key.stream in (Stream.ENTRY, Stream.STATE, Stream.BLOCK))

    def _bypasses_order(self, peer: bytes, key: ChunkKey) -> bool:
        return self._is_urgent(peer, key) and self._state.find_node_id(peer) is not None

    def _is_voter_request(self, peer: bytes, key: ChunkKey) -> bool:
        return key.index > self._state.epoch - MAX_VOTER_LAG_EPOCHS and self._bypasses_order(peer, key)

    def _may_complete_quorum(self, peer: bytes, key: ChunkKey) -> bool:
        """Return whether the epoch has outlasted a failed view, and a registered node needs `key` to vote again."""
        is_registered = self._state.find_node_id(peer) in self._state.registry
        return self._overdue_count >= STALLED_WINDOW_COUNT and is_registered and self._is_urgent(peer, key)

    def _is_voting(self, peer: bytes) -> bool:
        """Where a peer has few other servers, its lag counts before the chain records a missed heartbeat."""
        if peer in self._lagging_peers and len(self._state.roster.public_nodes) < MIN_LIMITED_SERVER_COUNT:
            return False
        node_id = self._state.find_node_id(peer)
        return node_id in self._state.registry and node_id not in self._state.missed_heartbeats

    def _reaches_only_public_nodes(self, peer: bytes) -> bool:
        """A newcomer has no profile, and a lagging node's may be old. They ask scarce public nodes only if needed."""
        state, public_count = self._state, len(self._state.roster.public_nodes)
        if len(state.registry) < MIN_REGISTRY_SIZE and not self._is_voting(peer):
            return True  # Every server is scarce, and a sole founder has no peer that confirms its reachability.
        is_public_server = is_public(self._transport.get_reachability() or OUTBOUND_ONLY)
        if (node_id := state.find_node_id(peer)) is None:
            return is_public_server and public_count < MAX_SCARCE_PUBLIC_SHARE * len(state.registry)
        if is_public_server and public_count < MIN_LIMITED_SERVER_COUNT and not self._is_voting(peer):
            return True
        reachability = state.accounts[node_id].profile.reachability
        return not can_connect(reachability, reachability)

    def _count_dependent_bytes(self) -> int:
        """Return what each public node must serve per epoch, so that peers without other servers outrun the chain."""
        peers = {*self._lagging_peers, *self._list_active_peers(is_repair=False)}
        peer_count = sum(map(self._reaches_only_public_nodes, peers))
        growth_bytes = estimate_wire_bytes(self._archive.layout.epoch_bytes)
        factor = GUARANTEED_GROWTH_FACTOR + max(0, peer_count - 1) * 2
        return factor * growth_bytes // max(1, len(self._state.roster.public_nodes))

    def _exceeds_voter_limit(self, peer: bytes, key: ChunkKey) -> bool:
        if self._transport.budget.is_extended():  # A paused mesh needs its voters.
            return False
        layout, plan = self._archive.layout, self._archive.rules.genesis.plan
        share_bytes = URGENT_QUOTA_EPOCHS * layout.epoch_bytes // len(self._state.registry)
        if self._voter_bytes[peer] >= VOTER_WINDOW_PARTS * layout.part_bytes + share_bytes:
            return True
        is_limited = key.stream != Stream.ENTRY and self._is_voting(peer) and self._is_urgent(peer, key)
        return is_limited and self._urgent_voter_bytes >= plan.voter_sync_bytes

    def _get_rank(self, peer: bytes) -> tuple[int, int, bytes]:
        download = self._downloads[peer]
        quota_bytes = REPAIR_QUOTA_PARTS * self._archive.layout.part_bytes if download.is_repair else self._quota_bytes
        return self._download_bytes[peer] // quota_bytes, download.start_index, peer

    def _list_active_peers(self, is_repair: bool) -> list[bytes]:
        return [
            peer
            for peer, download in self._downloads.items()
            if download.is_repair == is_repair and download.idle_window_count < IDLE_TIMEOUT_WINDOWS
        ]

    def _list_admitted_peers(self) -> list[bytes]:
        count = min(MAX_ADMITTED_COUNT, 1 + len(self._state.registry) // NODES_PER_ADMISSION)
        downloads = heapq.nsmallest(count + self._extra_slot_count, self._list_active_peers(False), key=self._get_rank)
        return downloads + heapq.nsmallest(count, self._list_active_peers(True), key=self._get_rank)

    def _estimate_admitted_size(self, peer: bytes, key: ChunkKey) -> int | None:
        return self._estimate_affordable_size(peer, key) if peer in self._list_admitted_peers() else None

    def _estimate_affordable_size(self, peer: bytes, key: ChunkKey) -> int | None:
        """In an overdue epoch, only voters are served, since failed views need the rest of the budget."""
        budget, size = self._transport.budget, self._chunks.estimate_size(key)
        is_voter = self._is_voter_request(peer, key) or self._may_complete_quorum(peer, key)
        if size is None or (self._is_overdue() and not is_voter) or self._exceeds_daily_limit(peer, key):
            return None
        if self._serves_only_spare_bytes():
            if (self.is_busy and not is_voter) or size > self._count_spare_bytes(peer, key):
                return None
        elif self.is_busy and not (self._is_urgent(peer, key) or budget.is_extended() or self._state.is_finished):
            return None
        if 0 < self._overdue_count < LONG_PAUSE_WINDOWS and self._state.find_node_id(peer) not in self._state.registry:
            return None
        reserved_bytes = 0 if self._is_preferred(peer, key) else self._archive.layout.delta_bytes // 2
        if self._reaches_only_public_nodes(peer):  # After a timeout, it would ignore its only server's next offers.
            reserved_bytes = max(reserved_bytes, REFUSAL_RESERVE_BYTES)
        plan = self._archive.rules.genesis.plan
        # A peer behind a symmetric NAT has only the public nodes as servers, and together they must outrun the chain.
        is_limited = is_voter or not self._serves_only_spare_bytes()
        if is_limited and len(self._state.roster.public_nodes) >= MIN_LIMITED_SERVER_COUNT:
            if self._epoch_bytes >= plan.max_sync_bytes and not (self._overdue_count > 1 or self._state.is_finished):
                return None
            if self._window_bytes >= plan.urgent_sync_bytes and not (is_voter or key.stream == Stream.ENTRY):
                reserved_bytes = max(reserved_bytes, plan.repair_reserve_bytes)
        return size if size + reserved_bytes <= budget.get_available_bytes(TrafficAccount.SYNC) else None

    def _exceeds_daily_limit(self, peer: bytes, key: ChunkKey) -> bool:
        """Members and entries are exempt, and so is the rate at which a download still outruns the chain."""
        if self._allowance is None or self._allowance.update_balance() >= 0 or key.stream == Stream.ENTRY:
            return False
        is_registered = self._state.find_node_id(peer) in self._state.registry
        return not is_registered and self._epoch_bytes >= GUARANTEED_GROWTH_FACTOR * self._archive.layout.epoch_bytes

    def _serves_only_spare_bytes(self) -> bool:
        is_running = not (self._state.is_finished or self._transport.budget.is_extended())
        return is_running and has_many_servers(self._state)

    def _count_spare_bytes(self, peer: bytes, key: ChunkKey) -> int:
        """A quota raises the expected size of the window by at most `urgent_sync_bytes`, so a full node has none."""
        is_starved = peer in self._downloads and self._downloads[peer].epoch_count >= STARVED_EPOCH_COUNT
        has_priority = is_starved or self._bypasses_order(peer, key)
        if self._follows_overdue_window and not has_priority:  # The next epoch may fail too, and then needs all bytes.
            return 0
        has_quota = self._min_quota_bytes > 0 or self._reaches_only_public_nodes(peer)
        has_quota = self._is_voter_request(peer, key) or (has_quota and has_priority)
        quota_bytes = has_quota * self._archive.rules.genesis.plan.urgent_sync_bytes
        return self._transport.budget.count_spare_bytes() + quota_bytes - self.unmeasured_bytes

    def _is_overdue(self) -> bool:
        return self._overdue_count > 0 and not self._transport.budget.is_extended()

    def _is_preferred(self, peer: bytes, key: ChunkKey) -> bool:
        layout, lagging = self._archive.layout, self._lagging_peers
        if key.stream == Stream.ENTRY:
            return True
        if peer in lagging:
            order = sorted(lagging, key=lambda other: (self._urgent_bytes[other] // layout.epoch_bytes, other))
            return peer in order[:PREFERRED_LAGGING_COUNT]
        if self._is_urgent(peer, key):
            return self._urgent_bytes[peer] < VOTER_WINDOW_PARTS * layout.part_bytes or not self._is_voting(peer)
        is_first = self._window_bytes <= layout.part_bytes // 2
        return (is_first or self._reaches_only_public_nodes(peer)) and len(lagging) < PREFERRED_LAGGING_COUNT


def _decay_usage(usage: Counter[bytes], share: float) -> Counter[bytes]:
    return +Counter({peer: int(byte_count * (1 - share)) for peer, byte_count in usage.items()})
