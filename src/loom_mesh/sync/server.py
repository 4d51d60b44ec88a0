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
from loom_mesh.network.messages import BlobKey, BlobReply, BlobRequest, Message, Poll, PollReply
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.fetcher import get_urgent_timeout
from loom_mesh.sync.recency import Recency

# Shares of the traffic cap. A reply starts only while less than this has been spent in the window.
DATA_SHARE = 0.06
IDLE_DATA_SHARE = 0.5  # When the run is finished or paused.
SHORT_REPLY_SHARE = 0.1
SHORT_REPLY_SHARE_PER_PEER = 0.01


class SyncServer:
    def __init__(self, context: NodeContext, archive: Archive, recency: Recency) -> None:
        self._context, self._archive, self._recency = context, archive, recency
        self.start_window()

    def start_window(self, is_paused: bool = False) -> None:
        context = self._context
        is_idle = is_paused or context.state.epoch == context.config.final_epoch
        cap_bytes = context.plan.traffic_cap_bytes
        unplanned_bytes = cap_bytes - sum(context.plan.budget_bytes.values())
        self._free_data_bytes = IDLE_DATA_SHARE * cap_bytes if is_idle else DATA_SHARE * cap_bytes + unplanned_bytes / 2
        self._short_reply_bytes: Counter[bytes] = Counter()
        self._window_end = context.clock.time() + context.plan.nominal_epoch_seconds

    def answer_poll(self, peer: Peer, poll: Poll, latest_epoch: int, consensus_messages: Sequence[Message]) -> None:
        """A voter that is one epoch behind gets the commit certificate first; it usually holds the block's data."""
        if not self._can_reply(peer):
            return
        for message in consensus_messages if poll.is_voter else ():
            self._send_reply(peer, message, 0)
        if poll.is_voter and poll.latest_epoch + 1 == latest_epoch:
            with contextlib.suppress(ChainError):
                self._send_reply(peer, self._archive.read_entry(latest_epoch).certificate, 0)
        age = 1000 * self._recency.estimate_age(latest_epoch)
        self._send_reply(peer, PollReply(poll.nonce, latest_epoch, math.ceil(age) if age < 2**30 else None), 0)

    def answer_blob_request(self, peer: Peer, request: BlobRequest) -> None:
        key = request.key
        if request.is_cancelled:
            self._context.transport.cancel_messages((peer.transport_key, key))
        elif self._can_reply(peer):
            transport = self._context.transport
            backlog_seconds = transport.get_queued_bytes(Priority.BULK) / transport.uplink_bytes_per_second
            is_busy = request.is_urgent and backlog_seconds > get_urgent_timeout(self._context) / 2
            blob = self._read_blob(key) if self._can_serve(0) and not is_busy else None
            blob = blob if blob and self._can_serve(len(blob)) else None
            self._send_reply(peer, BlobReply(key, blob), len(blob or b""), request.is_urgent)

    def _read_blob(self, key: BlobKey) -> bytes | None:
        if isinstance(key, bytes):
            return self._archive.store.read_blob(key)
        try:
            return msgspec.msgpack.encode(self._archive.read_entry(key))
        except ChainError:
            return None

    def _send_reply(self, peer: Peer, message: Message, data_bytes: int, is_urgent: bool = True) -> None:
        self._free_data_bytes -= data_bytes
        if not data_bytes:
            size = compute_wire_bytes(len(msgspec.msgpack.encode(message)), self._context.plan.datagram_bytes)
            self._short_reply_bytes[peer.transport_key] += size
        tag = (peer.transport_key, message.key) if isinstance(message, BlobReply) else None
        data_priority = Priority.BULK if is_urgent else Priority.PREFETCH
        self._context.send_to_peer(peer, message, data_priority if data_bytes else Priority.CONTROL, tag)

    def _can_reply(self, peer: Peer) -> bool:
        if self._context.clock.time() >= self._window_end:
            self.start_window(is_paused=True)
        cap_bytes = self._context.plan.traffic_cap_bytes
        return (
            self._short_reply_bytes[peer.transport_key] < SHORT_REPLY_SHARE_PER_PEER * cap_bytes
            and self._short_reply_bytes.total() < SHORT_REPLY_SHARE * cap_bytes
        )

    def _can_serve(self, size: int) -> bool:
        transport, plan = self._context.transport, self._context.plan
        used = transport.get_window_bytes() + transport.get_queued_bytes(Priority.BACKGROUND)
        fits = used + compute_wire_bytes(size, plan.datagram_bytes) <= BULK_CAP_SHARE * plan.traffic_cap_bytes
        return self._free_data_bytes > 0 and fits
