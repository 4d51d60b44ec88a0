"""Serves ledger entries and blobs to nodes that are behind, within a share of the traffic cap."""

import contextlib
import math
from collections import Counter
from collections.abc import Sequence

import msgspec

from loom_mesh.chain.transition import ChainError
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.distribution import BULK_CAP_SHARE
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import MAX_RANK, BlobKey, BlobReply, BlobRequest, Message, Poll, PollReply, Urgency
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.fetcher import get_urgent_timeout
from loom_mesh.sync.recency import Recency
from loom_mesh.sync.requesters import RequesterRanking

# Shares of the traffic cap. A reply starts only while less than this has been spent in the window.
DATA_SHARE = 0.06
IDLE_DATA_SHARE = 0.5  # When the run is finished or paused.
SHORT_REPLY_SHARE = 0.1
SHORT_REPLY_SHARE_PER_PEER = 0.01
CATCH_UP_FACTOR = 3  # Nodes that are catching up get this many times `DATA_SHARE`.


class SyncServer:
    def __init__(self, context: NodeContext, archive: Archive, recency: Recency) -> None:
        self._context, self._archive, self._recency = context, archive, recency
        self._ranking = RequesterRanking(context)
        self.start_window()

    def start_window(self, is_paused: bool = False) -> None:
        context = self._context
        is_idle = is_paused or context.state.epoch == context.config.final_epoch
        cap_bytes = context.plan.traffic_cap_bytes
        unplanned_bytes = cap_bytes - sum(context.plan.budget_bytes.values())
        self._data_limit_bytes = (
            IDLE_DATA_SHARE * cap_bytes if is_idle else DATA_SHARE * cap_bytes + unplanned_bytes / 2
        )
        self._served_bytes: Counter[Urgency] = Counter()
        self._ranking.start_window(is_paused)
        self._short_reply_bytes: Counter[bytes] = Counter()
        self._window_end = context.clock.time() + context.plan.nominal_epoch_seconds

    def answer_poll(self, peer: Peer, poll: Poll, latest_epoch: int, consensus_messages: Sequence[Message]) -> None:
        """A voter that is one epoch behind gets the commit certificate first; it usually holds the block's data."""
        self._renew_window()
        if not self._can_reply(peer):
            return
        # Replies to unknown keys stay shorter than their polls, so that they cannot exhaust `SHORT_REPLY_SHARE`.
        is_voter = poll.is_voter and self._context.state.find_node_id(peer.transport_key) is not None
        for message in consensus_messages if is_voter else ():
            self._send_short_reply(peer, message)
        if is_voter and poll.latest_epoch + 1 == latest_epoch:
            with contextlib.suppress(ChainError):
                self._send_short_reply(peer, self._archive.read_entry(latest_epoch).certificate)
        age = 1000 * self._recency.estimate_age(latest_epoch)
        self._send_short_reply(peer, PollReply(poll.nonce, latest_epoch, math.ceil(age) if age < 2**30 else None))

    def answer_blob_request(self, peer: Peer, request: BlobRequest) -> None:
        key = request.key
        if request.is_cancelled:
            self._context.transport.cancel_messages((peer.transport_key, key))
            return
        self._renew_window()
        urgency, rank = self._classify_request(peer, request.urgency)
        blob = self._read_blob(key) if self._has_capacity(urgency, rank) else None
        if blob and self._fits_window(len(blob)):
            self._served_bytes[urgency] += len(blob)
            # A registered node counts towards the quorum, so it does not wait for idle time.
            state = self._context.state
            is_needed = rank == 0 and state.find_node_id(peer.transport_key) in state.registry
            priority = Priority.BULK if is_needed else Priority.PREFETCH
            self._context.send_to_peer(peer, BlobReply(key, blob), priority, (peer.transport_key, key))
        elif self._can_reply(peer):
            self._send_short_reply(peer, BlobReply(key, None, rank))

    def _classify_request(self, peer: Peer, requested: Urgency) -> tuple[Urgency, int]:
        """Return the budget that a request is charged to, and the rank of its sender."""
        node_id = self._context.state.find_node_id(peer.transport_key)
        if requested == Urgency.BACKFILL:
            return requested, MAX_RANK
        if (requested == Urgency.LIVE and node_id is not None) or self._ranking.is_current(node_id):
            return Urgency.LIVE, 0
        return Urgency.CATCH_UP, min(MAX_RANK, self._ranking.rank_requester(peer.transport_key))

    def _has_capacity(self, urgency: Urgency, rank: int) -> bool:
        transport, limit = self._context.transport, self._data_limit_bytes
        exchange_bytes = transport.get_queued_bytes(Priority.BULK)
        waiting_bytes = transport.get_queued_bytes(Priority.BACKGROUND) - exchange_bytes
        if not self._fits_window(0):
            return False
        if urgency == Urgency.LIVE:
            is_prompt = exchange_bytes / transport.uplink_bytes_per_second <= get_urgent_timeout(self._context) / 2
            return is_prompt and self._served_bytes[urgency] < limit
        if urgency == Urgency.CATCH_UP:
            return not (rank and waiting_bytes) and self._served_bytes[urgency] < CATCH_UP_FACTOR * limit
        return not waiting_bytes and self._served_bytes.total() < limit

    def _read_blob(self, key: BlobKey) -> bytes | None:
        if isinstance(key, bytes):
            return self._archive.store.read_blob(key)
        try:
            return msgspec.msgpack.encode(self._archive.read_entry(key))
        except ChainError:
            return None

    def _send_short_reply(self, peer: Peer, message: Message) -> None:
        size = compute_wire_bytes(len(msgspec.msgpack.encode(message)), self._context.plan.datagram_bytes)
        self._short_reply_bytes[peer.transport_key] += size
        self._context.send_to_peer(peer, message)

    def _renew_window(self) -> None:
        if self._context.clock.time() >= self._window_end:
            self.start_window(is_paused=True)

    def _can_reply(self, peer: Peer) -> bool:
        cap_bytes = self._context.plan.traffic_cap_bytes
        return (
            self._short_reply_bytes[peer.transport_key] < SHORT_REPLY_SHARE_PER_PEER * cap_bytes
            and self._short_reply_bytes.total() < SHORT_REPLY_SHARE * cap_bytes
        )

    def _fits_window(self, size: int) -> bool:
        transport, plan = self._context.transport, self._context.plan
        used = transport.get_window_bytes() + transport.get_queued_bytes(Priority.BACKGROUND)
        return used + compute_wire_bytes(size, plan.datagram_bytes) <= BULK_CAP_SHARE * plan.traffic_cap_bytes
