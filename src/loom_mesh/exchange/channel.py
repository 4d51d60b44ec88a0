"""The transfers of the exchange's streams, with what a node learns about them from epoch to epoch."""

import itertools
import math
from collections import deque
from collections.abc import Callable, Sequence, Set

import msgspec

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.exchange_plan import DELTAS_PER_WINDOW
from loom_mesh.chain.reachability import is_public
from loom_mesh.chain.records import Record
from loom_mesh.chain.schedule import TrafficSchedule
from loom_mesh.chain.tree_builder import Tree
from loom_mesh.exchange.peers import BACKUP_COUNT, PeerSelector
from loom_mesh.exchange.streams import (
    Route,
    get_attestation_stream,
    get_output_stream,
    is_attestation_stream,
    is_merged_stream,
    is_output_stream,
)
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import Chunk, ChunkKey, ChunkLease
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.overlay.chunk_server import MIN_QUEUE_BYTES, ChunkServer, estimate_wire_bytes
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.resolver import QUERIES_PER_ROUND, Resolver

MAX_SUBSCRIBER_COUNT = 8  # Of one stream, unless they are scheduled.
PARENT_GRACE = 1.5  # Roofline times of a stage by which a parent that has been delivering may be late.
INPUT_GRACE = 0.25  # The same for the inputs of two rounds, whose repair no subtree repeats.
CLIENTS_PER_SOURCE = 5
TASK_SAMPLE_COUNT = 5
MAX_TASK_RATIO = 5  # Of a group's task time to a member's. Any excess is spent on the network.
MIN_WAIT_TASKS = 1.5  # For a group that still trains.
PENDING_QUERY_COUNT = 2  # A holder keeps a query until it has the chunk.
OVERDUE_EPOCH_FACTOR = 1.5  # Healthy epochs alternate between short and long ones.
EARLY_UPLOAD_FACTOR = 1.25  # Above 1, so that pushes which were once deferred return to the earlier window.
SUBSTITUTE_LOAD_FACTOR = 1.25
REPAIR_DELAY_HOPS = 4  # After the scheduled arrival of a chunk.
DELTA_REPAIR_DELAY_HOPS = 3  # The same, without grace, for the delta of a latency-bound exchange.
PARTIAL_REPAIR_DELAY_HOPS = 2  # For its partial averages, which few nodes request.
PART_PRIORITIES = Priority.URGENT, Priority.BULK, Priority.PREFETCH  # By the blocks until a part is needed.


class Channel:
    def __init__(self, outbox: Outbox, transport: Transport, local: LocalState) -> None:
        self.outbox, self.local, self._transport = outbox, local, transport
        account = TrafficAccount.EXCHANGE
        self.resolver = Resolver(
            outbox, transport, TrafficAccount.BLOCK_DATA, self._get_peer, local.timing, self._count_download_reserve
        )
        self.server = ChunkServer(
            outbox, transport, account, self._get_peer, self._read_chunk, self._get_priority, self._count_reserved_bytes
        )
        self.server.get_push_account = self._get_account
        self.server.get_request_priority = self._get_request_priority
        self.resolver.is_preferred_source = self._is_preferred_source
        self._routes: dict[int, Route] = {}  # By stream, that of the latest epoch.
        self._trees: dict[ChunkKey, Tree] = {}
        self._chunks: dict[ChunkKey, bytes] = {}
        self.finalization_time = outbox.time()  # Of the latest block.
        self.has_failed_view = False  # Since then.
        self.latest_epoch_seconds = math.inf  # Infinite if that block lacks a delta, so that it measured no exchange.
        self.delta_delay_ratio = 0.0  # From that block's parent until its delta, in planned transfer times.
        self.start_epoch = local.state.epoch  # Of this process.
        self._merging_era_epoch = 0  # The start of the latest era in which this node has merged.
        self.merging_end_epoch = 0  # Until this epoch, a late attestation has made this reserve merge.
        self._training_time = -math.inf  # Of the latest attestation of this node's group.
        self.task_samples: deque[float] = deque(maxlen=TASK_SAMPLE_COUNT)
        self.repair_bytes = 0
        self._window_start_bytes = 0  # Of `server.sent_data_bytes`.
        self._max_upload_bytes = 0  # Of a usual window. Beyond them, failed views get more room.
        self.count_missing_bytes: Callable[[], int] = lambda: 0  # Of the parts that may arrive in this window.
        self._repaired_bytes: dict[ChunkKey, int] = {}
        self.received_payload_bytes = 0
        self.delta_epoch, self.delta_time = 0, -math.inf  # Of the latest delta to become ready.
        self.collector_ranks: dict[int, tuple[int, int]] = {}  # By role: the latest attestation's era and collector.
        self.attestation_seconds: dict[int, float] = {}  # By role: from this node's vote to that attestation.

    @property
    def node_id(self) -> int:
        return -1 if self.local.node_id is None else self.local.node_id

    @property
    def peers(self) -> PeerSelector:
        """`local` is replaced after each block, so the selector is not kept."""
        return PeerSelector(self._transport, self.local, self.resolver.has_failed)

    @property
    def task_seconds(self) -> float:
        """What this node's group needs to attest a task. The longest of several samples may include an outage.

        A sample also includes the previous block's wait for a failed group, which would lengthen each further wait.
        """
        samples, timing = sorted(self.task_samples), self.local.timing
        if not samples:
            return max(timing.task_seconds, timing.epoch_seconds)
        max_seconds = max(self.max_wait_seconds / MIN_WAIT_TASKS, timing.task_seconds, samples[0])
        return min(samples[-1 - (len(samples) > 2)], max_seconds)

    @property
    def empty_block_count(self) -> int:
        """The latest consecutive blocks that had a task and lack a delta."""
        flags = (item.assignment.has_task and not any(item.commitments) for item in reversed(self.local.state.recent))
        return sum(itertools.takewhile(bool, flags))

    @property
    def max_wait_seconds(self) -> float:
        """How long an epoch can wait before the public nodes cannot afford its exchange."""
        state = self.local.state
        is_mostly_public = 2 * len(state.roster.public_nodes) > len(state.registry)
        return math.inf if is_mostly_public else self.local.plan.max_wait_seconds

    def record_training(self, open_time: float) -> None:
        """This node's group has attested the task that was assigned at `open_time`."""
        now, max_seconds = self.outbox.time(), MAX_TASK_RATIO * self.local.timing.task_seconds or math.inf
        self.task_samples.append(min(max_seconds, now - max(open_time, self._training_time)))
        self._training_time = now

    def is_in_window(self, epoch: int) -> bool:
        """Return whether the current traffic window has budgeted the delta of `epoch`."""
        return epoch <= self.local.state.epoch + DELTAS_PER_WINDOW

    def has_room(self, byte_count: int) -> bool:
        window_bytes = self._transport.budget.count_window_bytes() + byte_count
        return window_bytes <= self.local.plan.optional_traffic_bytes

    def is_overdue(self) -> bool:
        """Half of the healthy epochs outlast the usual one, and the next delta travels in their last seconds."""
        return self._transport.budget.is_overdue and self.is_epoch_slow()

    def is_epoch_slow(self) -> bool:
        return self.has_failed_view or self._is_epoch_long()

    def _is_epoch_long(self) -> bool:
        return self.outbox.time() - self.finalization_time > OVERDUE_EPOCH_FACTOR * self.local.timing.epoch_seconds

    def must_merge(self, assignment: Assignment, schedule: TrafficSchedule) -> bool:
        """A reserve merges until the era ends, once absent members need it or a block has lacked its group's merge."""
        state, era = self.local.state, assignment.era
        non_merging_nodes = self.peers.non_merging_nodes
        # After a catch-up, the parents would push the inputs of all open epochs in one window.
        is_under_way = state.epoch > self.start_epoch and assignment.epoch < state.assignments[-1].epoch
        if (is_under_way or self.node_id in non_merging_nodes) and schedule.has_reserves(self.node_id):
            return False
        merges = (merge for merge, group in enumerate(assignment.mergers) if self.node_id in era.groups[group])
        min_count = 1 if state.recent and any(state.recent[-1].commitments) else 2  # Failed views also empty a block.
        has_failed = state.assignments[0].era == era and any(
            state.merger_miss_counts.get(merge, 0) >= min_count for merge in merges
        )
        if has_failed or not schedule.is_reserve(
            self.node_id, lambda node: node in non_merging_nodes or self._is_absent(node)
        ):
            self._merging_era_epoch = era.start_epoch
        return self._merging_era_epoch == era.start_epoch or assignment.epoch < self.merging_end_epoch

    def _is_absent(self, node_id: int) -> bool:
        state = self.local.state
        return node_id not in state.registry or state.missed_heartbeats.get(node_id, 0) >= SUSPECT_MISS_COUNT

    def has_subscribers(self, route: Route) -> bool:
        return bool(self.server.list_subscribers(route.key.stream, route.key.index))

    def start_window(self, max_upload_bytes: int) -> None:
        self._window_start_bytes, self._max_upload_bytes = self.server.sent_data_bytes, max_upload_bytes
        self.reserve_due_bytes()
        self.server.start_window()

    def is_due(self, key: ChunkKey) -> bool:
        """Return whether `key` is a merge's result or attestation for the open block of a large mesh, or critical.

        Its pushes need no credit and are never refused. The mergers fill together, and a quorum needs their votes.
        """
        state = self.local.state
        if key.index != state.epoch + 1 or not self.local.plan.is_reserve_short(len(state.registry)):
            return self.is_critical(key)
        if is_attestation_stream(key.stream):
            return key.stream >= get_attestation_stream(state.assignments[0].era.group_count)
        return is_merged_stream(key.stream, state)

    def is_critical(self, key: ChunkKey) -> bool:
        """Return whether `key` is for the open block of a small mesh whose quorum may need every running node."""
        state = self.local.state
        is_open = key.index == state.epoch + 1 and not self.local.plan.is_reserve_short(len(state.registry))
        return is_open and self.peers.is_mesh_degraded

    def reserve_due_bytes(self) -> None:
        """Keep room for the due parts that this node has yet to receive and push, until the first view fails."""
        epoch = self.local.state.epoch + 1
        sizes = {ChunkKey(stream, epoch): route.max_bytes for stream, route in self._routes.items()}
        keys = (key for key in sizes if is_output_stream(key.stream) and key in self._trees and key not in self._chunks)
        byte_count = sum(sizes[key] * (1 + self.server.count_leases(key)) for key in keys if self.is_due(key))
        self._transport.budget.due_bytes = 0 if self.has_failed_view else byte_count

    def add_route(self, stream: int, epoch: int, tree: Tree, max_bytes: int) -> Route:
        self._routes[stream] = Route(ChunkKey(stream, epoch), tree, max_bytes)
        self._trees[ChunkKey(stream, epoch)] = tree
        return self._routes[stream]

    def drop_epochs(self, first_epoch: int) -> None:
        """Keep only what concerns `first_epoch` and later ones."""
        self._chunks = {key: data for key, data in self._chunks.items() if key.index >= first_epoch}
        self._routes = {stream: route for stream, route in self._routes.items() if route.key.index >= first_epoch}
        self._trees = {key: tree for key, tree in self._trees.items() if key.index >= first_epoch}
        self._repaired_bytes.clear()
        self.server.expire_leases(first_epoch)
        self.resolver.expire_subscriptions(first_epoch)

    def estimate_arrival_seconds(self, route: Route, tree_time: float | None = None) -> float:
        """Return the time from the sources of `route` to `tree_time`, by default that of this node."""
        tree_time = route.tree.get_arrival_time(self.node_id) if tree_time is None else tree_time
        timing = self.local.timing
        return tree_time * max(route.max_bytes / timing.uplink_bytes_per_second, timing.hop_seconds / 2)

    def estimate_overdue_seconds(self, route: Route) -> float:
        plan, stream = self.local.state.assignments[0].era.exchange, route.key.stream
        if plan.is_latency_bound and not self._is_merge_input(stream):
            hop_count = DELTA_REPAIR_DELAY_HOPS * (self.node_id not in route.tree.sources)
            return self.estimate_arrival_seconds(route) + hop_count * self.local.timing.hop_seconds
        stage_count = 1 + plan.topology.round_count
        grace = INPUT_GRACE if stage_count > 2 and self._is_merge_input(stream) else PARENT_GRACE
        grace_seconds = grace * self.local.plan.roofline_epoch_seconds / stage_count * self._has_grace(route)
        hop_count = PARTIAL_REPAIR_DELAY_HOPS if self.is_expedited(route.key) else REPAIR_DELAY_HOPS
        return self.estimate_arrival_seconds(route) + grace_seconds + hop_count * self.local.timing.hop_seconds

    def estimate_queueing_seconds(self, route: Route) -> float:
        """Return how much longer a working parent may need, because it sends the previous delta first.

        With merges, few parents relay much of the delta.
        """
        if self.local.state.assignments[0].era.exchange.topology.round_count or not self._has_grace(route):
            return 0
        seconds = self.estimate_arrival_seconds(route) + REPAIR_DELAY_HOPS * self.local.timing.hop_seconds
        is_ready = route.key.index - 1 <= max(self.delta_epoch, self.local.state.epoch)
        return seconds + min(0, self.delta_time - self.outbox.time()) * is_ready

    def _has_grace(self, route: Route) -> bool:
        return self.resolver.is_parent_working(route.key) and self._find_leader(route.key.index) != self.node_id

    def expect_chunk(self, route: Route, accept: Callable[[int, bytes], bool]) -> None:
        """A newcomer, or a node whose reachability has changed in this era, starts with one of its backups."""
        parent, tree = route.tree.parents.get(self.node_id), route.tree
        if parent is not None and self.peers.needs_substitute(route, parent):
            substitute = self.peers.select_substitute(tree, parent, self._is_merge_input(route.key.stream))
            parent = parent if substitute is None else substitute
        if (parent is None or not self.peers.can_reach(parent)) and self.node_id not in tree.sources:
            backups = self.peers.list_backups(route)
            parent = backups[route.key.stream // 2 % len(backups)] if backups else None
        self.resolver.expect_chunk(route.key, route.max_bytes, parent, accept)

    def repeat_leases(self) -> None:
        self.resolver.repeat_leases(self._select_parent)

    def _select_parent(self, stream: int, excluded: Set[int]) -> int | None:
        route = self._routes[stream]
        if (parent := route.tree.parents.get(self.node_id)) is None:
            return next((node for node in self.peers.list_backups(route) if node not in excluded), None)
        return self.peers.select_substitute(route.tree, parent, self._is_merge_input(stream), excluded)

    def fetch_chunk(
        self,
        route: Route,
        accept: Callable[[int, bytes], bool],
        version: bytes = b"",
        is_named: bool = False,
        may_be_pending: bool = False,
    ) -> None:
        """`is_named` means that a block names the chunk, and `may_be_pending` that its group may still train."""
        if route.key.index == self.local.state.epoch + 1 and route.key not in self._repaired_bytes:
            self._repaired_bytes[route.key] = estimate_wire_bytes(route.max_bytes)
        self.resolver.fetch_chunk(
            msgspec.structs.replace(route.key, digest=version),
            route.max_bytes,
            self._list_holders(route),
            accept,
            not (is_named or version),
            query_count=PENDING_QUERY_COUNT if may_be_pending else QUERIES_PER_ROUND,
        )

    def publish_chunk(self, route: Route, data: bytes, sender: int, version: bytes = b"") -> None:
        """Serve and push `data`. A later `version` of the chunk is pushed under that name."""
        versioned_key = msgspec.structs.replace(route.key, digest=version)
        is_first = route.key not in self._chunks
        self._chunks[route.key] = self._chunks[versioned_key] = data
        if self.is_due(route.key):
            self.reserve_due_bytes()
        if sender == self.node_id:
            self.resolver.cancel_fetch(route.key, is_computed=sender in route.tree.producers)
        self.server.publish_chunk(route.key if is_first else versioned_key, sender, self._find_leader(route.key.index))

    def send_chunk(self, receivers: Sequence[int], key: ChunkKey, record: Record) -> None:
        """Send `record` without a lease, as the origin of a chunk does to the roots of its tree."""
        self.outbox.send_message(
            receivers, Chunk(key, msgspec.msgpack.encode(record)), self.get_vote_account(key), self._get_priority(key)
        )

    def get_vote_account(self, key: ChunkKey) -> TrafficAccount:
        """Return the account of the attestation `key`, and of the votes for it."""
        return TrafficAccount.DECISION if self.is_due(key) else TrafficAccount.CONSENSUS

    def handle_lease(self, sender: int, lease: ChunkLease, max_upload_bytes: float) -> None:
        """Accept a scheduled child, or any other node while all leases stay below `max_upload_bytes`."""
        stream, state = lease.key.stream, self.local.state
        if (route := self._routes.get(stream)) is None:
            return
        subscribers = self.server.list_subscribers(stream, state.epoch + 1)
        has_slot = len(subscribers) < MAX_SUBSCRIBER_COUNT * state.assignments[-1].era.exchange.relay_factor
        trees = route.tree, self._trees.get(lease.key, route.tree)  # They differ at the end of an era.
        is_known = any(tree.parents.get(sender) == self.node_id for tree in trees) or sender in subscribers
        if is_known or (has_slot and self._can_afford_child(sender, route, max_upload_bytes)):
            self.server.add_lease(sender, lease, route.tree.get_arrival_time(sender))
        elif lease.length:
            self.server.refuse_lease(sender, lease)

    def _can_afford_child(self, node_id: int, route: Route, max_upload_bytes: float) -> bool:
        """A node whose other roles fill its windows would defer the pushes. Few public nodes have no substitute."""
        if is_output_stream(route.key.stream):
            if self.node_id in self.peers.spared_nodes:
                return False
            if not is_public(self.local.state.accounts[self.node_id].profile.reachability):
                max_upload_bytes = min(max_upload_bytes, self._transport.budget.count_upload_room())
        if (parent := route.tree.parents.get(node_id)) is not None and self.peers.needs_substitute(route, parent):
            max_upload_bytes *= SUBSTITUTE_LOAD_FACTOR  # That child has no scheduled parent to return to.
        return self.count_leased_bytes() + route.max_bytes <= max_upload_bytes

    def count_leased_bytes(self) -> int:
        """Return the bytes that this node pushes per epoch."""
        epoch = self.local.state.assignments[-1].epoch
        return sum(
            route.max_bytes * len(self.server.list_subscribers(route.key.stream, epoch))
            for route in self._list_routes(epoch)
        )

    def _list_routes(self, epoch: int) -> list[Route]:
        """Leave out the streams that this node left before `epoch`. Their leases outlast an era, but cause no push."""
        return [route for route in self._routes.values() if route.key.index >= epoch]

    def list_parents(self) -> list[tuple[int, Route]]:
        parents = ((self.resolver.get_parent(stream), route) for stream, route in self._routes.items())
        return [(parent, route) for parent, route in parents if parent is not None]

    def list_neighbors(self, epoch: int) -> set[int]:
        neighbors = {parent for parent, _ in self.list_parents()}
        return neighbors.union(*(self.server.list_subscribers(stream, epoch) for stream in self._routes))

    def _list_holders(self, route: Route) -> list[int]:
        """A first contact costs as much as ten queries, so neighbors come first and all streams share their backups.

        Neighbors that are scheduled earlier come before later ones, so that adopting one delays no subtree.
        """
        peers, times, neighbors = self.peers, route.tree.arrival_times, self.list_neighbors(route.key.index)
        backups, spared_nodes = peers.list_backups(route), peers.spared_nodes
        neighbors.update(node for node in backups if peers.is_connected(node))
        known = sorted(neighbors & times.keys(), key=lambda node: (times[node], node ^ self.node_id))
        is_near_sources = self._is_among_first(route, CLIENTS_PER_SOURCE * len(route.tree.sources))
        sources = peers.select_peers(route.tree.sources, 2 * is_near_sources)
        sources += peers.select_peers(route.tree.producers, is_near_sources)
        holders = self.resolver.get_parent(route.key.stream), *known, *backups, *sources
        children = self.server.list_subscribers(route.key.stream, route.key.index)
        reachable = sorted((node for node in holders if node is not None and peers.can_reach(node)), key=peers.is_slow)
        others = [node for node in reachable if node not in children or node in route.tree.producers]
        others = [node for node in others if node not in spared_nodes]
        return others if len(set(others)) >= BACKUP_COUNT else reachable

    def _is_preferred_source(self, node_id: int) -> bool:
        """A healthy epoch opens no path."""
        return self.peers.is_connected(node_id) or self._is_epoch_long()

    def _is_among_first(self, route: Route, count: int) -> bool:
        """If all nodes asked the few sources of a missing chunk, the new paths alone would exceed their cap."""
        return self.node_id in itertools.islice(route.tree.arrival_times, count)

    def _find_leader(self, epoch: int) -> int | None:
        return next((item.leader for item in self.local.state.assignments if item.epoch == epoch), None)

    def _get_peer(self, node_id: int) -> Peer:
        return self.local.get_peer(node_id)

    def _read_chunk(self, node_id: int, key: ChunkKey) -> bytes | None:
        return self._chunks.get(key)

    def _get_account(self, key: ChunkKey) -> TrafficAccount:
        """Parts can use up their account. Attestations, which have few holders, must still pass."""
        if is_attestation_stream(key.stream) or self.is_due(key):
            return self.get_vote_account(key)
        return TrafficAccount.BLOCK_DATA if self._is_funded(key) else TrafficAccount.EXCHANGE

    def _is_funded(self, key: ChunkKey) -> bool:
        """A window pays for its usual uploads, whatever their epochs. Deferring them would only fill the next one."""
        if key.index <= self.local.state.epoch + 1 or self.is_partial_average(key.stream):
            return True
        byte_count = self.server.sent_data_bytes - self._window_start_bytes + self._count_unsent_bytes(key.index)
        max_bytes = min(EARLY_UPLOAD_FACTOR * self._max_upload_bytes, self._transport.budget.count_max_upload_bytes())
        return byte_count < max_bytes and not self.is_overdue()

    def _count_unsent_bytes(self, end_epoch: int) -> int:
        """Return the bytes of the epochs before `end_epoch` that this node has yet to push."""
        return sum(
            route.max_bytes * self.server.count_leases(key)
            for epoch in range(self.local.state.epoch + 1, end_epoch)
            for route in self._list_routes(epoch)
            if (key := ChunkKey(route.key.stream, epoch)) not in self._chunks
        )

    def _get_priority(self, key: ChunkKey) -> Priority:
        """The oldest epoch goes first. A merge's result also precedes the sketches of the next epoch.

        Two kinds of inputs precede all of them: partial averages, which are few, and those that few nodes produce.
        So does a short part of a merged delta, which would wait behind operations at each of its relays. In a
        latency-bound exchange, so do the sketches, since a merge waits for the last of them.
        """
        if is_attestation_stream(key.stream) or self.is_expedited(key):
            return Priority.CONTROL
        if self.local.state.assignments[0].era.exchange.is_latency_bound and self._is_short(key):
            return Priority.URGENT
        route, lead = self._routes.get(key.stream), max(0, key.index - self.local.state.epoch)
        is_merged = is_merged_stream(key.stream, self.local.state)
        is_scarce = route is not None and len(route.tree.producers) < BACKUP_COUNT
        is_urgent = (is_merged or is_scarce) if self._is_merge_input(key.stream) else is_merged and self._is_short(key)
        lead = 0 if is_urgent else lead - (lead > 1 and is_merged)
        return PART_PRIORITIES[min(lead, 2)]

    def _get_request_priority(self, key: ChunkKey) -> Priority:
        """A repair is late already, and one of a short part delays the pushes by little."""
        return min(self._get_priority(key), Priority.URGENT) if self._is_short(key) else self._get_priority(key)

    def _is_short(self, key: ChunkKey) -> bool:
        return (route := self._routes.get(key.stream)) is not None and route.max_bytes <= MIN_QUEUE_BYTES

    def is_expedited(self, key: ChunkKey) -> bool:
        """Return whether `key` is a short partial average. It travels while the previous delta fills the uplinks."""
        is_partial = is_output_stream(key.stream) and self.is_partial_average(key.stream)
        return is_partial and self.local.state.assignments[0].era.exchange.is_latency_bound and self._is_short(key)

    def is_partial_average(self, stream: int) -> bool:
        """A node sends at most two of these, and a whole slice waits for them, so they are never deferred."""
        return is_merged_stream(stream, self.local.state) and self._is_merge_input(stream)

    def _is_merge_input(self, stream: int) -> bool:
        return stream < get_output_stream(self.local.state.assignments[-1].era.exchange.topology.delta_outputs.start)

    def _count_download_reserve(self, key: ChunkKey) -> int:
        return self.repair_bytes * (key.index > self.local.state.epoch + 1 and not self.is_partial_average(key.stream))

    def _count_reserved_bytes(self, key: ChunkKey) -> int:
        """Return what an upload of `key` leaves for the next block. The budget keeps room for the usual downloads."""
        if not is_output_stream(key.stream) or self.is_partial_average(key.stream):
            return 0
        if self.server.sent_data_bytes - self._window_start_bytes >= self._transport.budget.count_max_upload_bytes():
            return self._transport.budget.get_limit_bytes()
        byte_count = sum(size for other, size in self._repaired_bytes.items() if other not in self._chunks)
        if key.index <= self.local.state.epoch + 1:
            is_usual = self.server.sent_data_bytes - self._window_start_bytes < self._max_upload_bytes
            return byte_count + self.repair_bytes * (not is_usual)
        unsent_bytes = self._count_unsent_bytes(key.index)
        if self._is_funded(key):
            return byte_count + unsent_bytes
        # A slow epoch receives more parts than a usual one, and each comes from another peer, whose credit stands.
        queued_bytes = self._transport.get_queued_bytes(Priority.BACKGROUND)
        if not self.has_room(queued_bytes + unsent_bytes + self.count_missing_bytes()):
            return self._transport.budget.get_limit_bytes()
        return byte_count + unsent_bytes + self.repair_bytes
