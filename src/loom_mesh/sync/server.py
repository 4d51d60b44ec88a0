"""Answers polls, and the urgent requests of nodes that take part in the current epoch, within shares of the cap."""

from collections import Counter

import msgspec

from loom_mesh.gossip.context import NodeContext
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import BlobReply, BlobRequest, Message
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.budget import IDLE_SHARE, SpareBudget
from loom_mesh.sync.entries import read_served_blob
from loom_mesh.sync.fetcher import get_urgent_timeout
from loom_mesh.sync.requesters import RequesterQueue

# Shares of the traffic cap. A reply starts only while less than this has been spent in the window.
DATA_SHARE = 0.06  # More if the window has spare traffic.
SHORT_REPLY_SHARE = 0.1
SHORT_REPLY_SHARE_PER_PEER = 0.01
SHORT_BLOB_SHARE = 0.015


class SyncServer:
    def __init__(self, context: NodeContext, archive: Archive, budget: SpareBudget, queue: RequesterQueue) -> None:
        self._context, self._archive = context, archive
        self._budget, self._queue = budget, queue
        self._window_index = self._served_bytes = 0
        self._short_reply_bytes: Counter[bytes] = Counter()
        self._served_keys: set[bytes] = set()  # Of the peers that got a blob in this window.

    def reply_within_quota(self, peer: Peer, message: Message) -> None:
        self._renew_window()
        if self._can_reply(peer):
            self._send_short_reply(peer, message)

    def answer_blob_request(self, peer: Peer, request: BlobRequest) -> None:
        key = request.key
        if request.is_cancelled:
            self._context.transport.cancel_messages((peer.transport_key, key))
            return
        self._renew_window()
        state = self._context.state
        node_id = state.find_node_id(peer.transport_key)
        # A stalled epoch may be waiting for this voter, so it gets one blob whatever the budget.
        is_needed = (
            node_id in state.registry and peer.transport_key not in self._served_keys and self._budget.is_stalled()
        )
        has_capacity = is_needed or self._has_capacity(peer)
        may_read = node_id is not None and (has_capacity or self._can_reply(peer))
        blob = read_served_blob(self._archive, key) if may_read else None
        if blob is None or not self._budget.fits_window(len(blob)):
            self.reply_within_quota(peer, BlobReply(key, None))
            return
        is_short = len(blob) <= SHORT_BLOB_SHARE * self._context.plan.traffic_cap_bytes
        if not has_capacity:  # Without the block and its manifest, the peer cannot even subscribe to the parts.
            self.reply_within_quota(peer, BlobReply(key, blob if is_short else None))
            return
        self._served_keys.add(peer.transport_key)
        self._served_bytes += len(blob)
        self._context.catch_up_epoch = state.epoch
        self._budget.charge_bytes(len(blob))
        self._queue.charge_bytes(peer.transport_key, len(blob), uses_allowance=True)
        # The peer would cancel a reply that waits for idle time. It can request no part until it has the entry.
        priority = Priority.URGENT if is_short else Priority.BULK
        self._context.send_to_peer(peer, BlobReply(key, blob), priority, (peer.transport_key, key))

    def _has_capacity(self, peer: Peer) -> bool:
        """A node that has used up its allowance gets only idle time and spare traffic that no download needs."""
        plan = self._context.plan
        if self._budget.is_idle():
            limit = IDLE_SHARE * plan.traffic_cap_bytes
        elif self._queue.has_used_allowance(peer.transport_key):
            has_downloads = any(map(self._queue.is_catching_up, self._queue.list_subscribers()))
            is_busy = self._context.transport.get_queued_bytes(Priority.PREFETCH) > plan.datagram_bytes
            return self._budget.get_spare_bytes() >= plan.delta_part_bytes and not (has_downloads or is_busy)
        else:
            limit = max(DATA_SHARE * plan.traffic_cap_bytes, self._served_bytes + self._budget.get_spare_bytes())
        backlog_seconds = self._context.get_backlog_seconds(Priority.BULK)
        return backlog_seconds <= get_urgent_timeout(self._context) / 2 and self._served_bytes < limit

    def _send_short_reply(self, peer: Peer, message: Message) -> None:
        size = compute_wire_bytes(len(msgspec.msgpack.encode(message)), self._context.plan.datagram_bytes)
        self._short_reply_bytes[self._get_quota_key(peer)] += size
        self._context.send_to_peer(peer, message)

    def _get_quota_key(self, peer: Peer) -> bytes:
        """Keys without an account or a ticket share one quota."""
        return peer.transport_key if self._queue.is_known(peer.transport_key) else b""

    def _renew_window(self) -> None:
        self._budget.renew_window()
        if self._window_index != self._budget.window_index:
            self._window_index = self._budget.window_index
            self._served_bytes = min(self._served_bytes, self._budget.charged_bytes)
            self._short_reply_bytes.clear()
            self._served_keys.clear()

    def _can_reply(self, peer: Peer) -> bool:
        cap_bytes = self._context.plan.traffic_cap_bytes
        return (
            self._short_reply_bytes[self._get_quota_key(peer)] < SHORT_REPLY_SHARE_PER_PEER * cap_bytes
            and self._short_reply_bytes.total() < SHORT_REPLY_SHARE * cap_bytes
        )
