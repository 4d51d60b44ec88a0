"""Serves ledger entries and blobs to nodes that are behind, within a share of the traffic cap."""

import msgspec

from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.transition import ChainError
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.distribution import BULK_CAP_SHARE, FRAMING
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import BlobReply, BlobRequest, Poll, PollReply
from loom_mesh.storage.archive import Archive

SERVING_CAP_SHARE = 0.06  # A reply starts only while less than this has been served in the window.


class SyncServer:
    def __init__(self, context: NodeContext, archive: Archive) -> None:
        self._context, self._archive = context, archive
        self.start_window()

    def start_window(self) -> None:
        self._served_bytes, self._window_start = 0, self._context.clock.time()

    def answer_poll(self, peer: Peer, poll: Poll, latest_epoch: int) -> None:
        """Send the entries before `latest_epoch`; of that epoch only the certificate, as proof that it is recent."""
        context = self._context
        entries: list[LedgerEntry] = []
        size = 0
        try:
            if poll.latest_epoch + 1 == latest_epoch:
                context.send_to_peer(peer, self._archive.read_entry(latest_epoch).certificate)
            for epoch in range(poll.latest_epoch + 1, latest_epoch):
                entry = self._archive.read_entry(epoch)
                entry_bytes = len(msgspec.msgpack.encode(entry))
                if (entries and size + entry_bytes > context.plan.chunk_bytes) or not self._can_serve(
                    size + entry_bytes
                ):
                    break
                entries.append(entry)
                size += entry_bytes
        except ChainError:
            pass
        self._served_bytes += size
        reply = PollReply(poll.nonce, latest_epoch, tuple(entries))
        context.send_to_peer(peer, reply, Priority.BULK if entries else Priority.URGENT)

    def answer_blob_request(self, peer: Peer, request: BlobRequest) -> None:
        blob = self._archive.store.read_blob(request.digest) if self._can_serve(0) else None
        if blob is None or not self._can_serve(len(blob)):
            self._context.send_to_peer(peer, BlobReply(request.digest, None), Priority.URGENT)
        else:
            self._served_bytes += len(blob)
            self._context.send_to_peer(peer, BlobReply(request.digest, blob), Priority.BULK)

    def _can_serve(self, size: int) -> bool:
        context, transport, cap_bytes = self._context, self._context.transport, self._context.plan.traffic_cap_bytes
        is_idle = (
            context.state.epoch == context.config.final_epoch
            or context.clock.time() - self._window_start > context.plan.nominal_epoch_seconds
        )
        used = transport.get_window_bytes() + transport.get_queued_bytes(Priority.BULK) + FRAMING * size
        if is_idle and used <= 0.6 * cap_bytes:
            return True
        return self._served_bytes < SERVING_CAP_SHARE * cap_bytes and used <= BULK_CAP_SHARE * cap_bytes
