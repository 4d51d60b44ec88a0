"""Keeps a node's own download inside the traffic cap of the epochs that it covers.

Bytes count from their request on, also if the request is abandoned: its reply may still arrive.
"""

from collections.abc import Hashable, Sequence
from typing import NamedTuple

from loom_mesh.gossip.context import NodeContext
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import BlobKey
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.sync.batches import BATCH_FRAMING_BYTES, get_max_round_seconds
from loom_mesh.sync.budget import BULK_CAP_SHARE, SpareBudget

REQUEST_LIFETIME_ROUNDS = 0.5  # After a request has left, a reply is expected for this long.
# Shares of the traffic cap.
EPOCH_SHARE = 0.75  # Per epoch covered. The rest is for the messages that the mesh sends meanwhile.
REPEAT_SHARE = 0.25  # For blobs with an open request. Their second copies may arrive after the download has ended.


RequestId = tuple[bytes, Hashable]  # Starts with the transport key of the server.


class _Request(NamedTuple):
    keys: Sequence[BlobKey]
    byte_count: int
    expiry_time: float
    start_progress: int


class DownloadAllowance:
    def __init__(self, context: NodeContext, budget: SpareBudget) -> None:
        self._context, self._budget = context, budget
        self._requests: dict[RequestId, _Request] = {}
        self._repeats: list[_Request] = []
        self._covered_epoch, self._renewal_count = context.state.epoch + 1, 0
        self._remaining_bytes: float | None = None  # None while one epoch is covered: the transport's window applies.

    def covers_several_epochs(self) -> bool:
        return self._remaining_bytes is not None

    def is_exhausted(self) -> bool:
        """Return whether no part can be requested, and no reply is expected."""
        return not (self.allows_request((), self._context.plan.delta_part_bytes) or self._requests)

    def reset(self, epoch: int) -> None:
        """The window after `epoch` has begun, and the ledger holds no later entry."""
        self._covered_epoch, self._remaining_bytes = epoch + 1, None
        self._update_reservation()

    def extend_to_epoch(self, ledger_epoch: int) -> None:
        """Call whenever the download makes progress."""
        cap_bytes = self._context.plan.traffic_cap_bytes
        if ledger_epoch > self._covered_epoch:
            if self._remaining_bytes is None:
                self._remaining_bytes = BULK_CAP_SHARE * cap_bytes - self._context.transport.get_window_bytes()
                self._renewal_count = self._budget.count_renewals()
            self._remaining_bytes += (ledger_epoch - self._covered_epoch) * EPOCH_SHARE * cap_bytes
            self._covered_epoch = ledger_epoch
        if self._remaining_bytes is not None:
            self._budget.extend_download_window()

    def allows_request(self, keys: Sequence[BlobKey], byte_count: int) -> bool:
        cap_bytes = self._context.plan.traffic_cap_bytes
        self._update_reservation()
        if (
            self._is_repeat(keys)
            and sum(item.byte_count for item in self._repeats) + byte_count > REPEAT_SHARE * cap_bytes
        ):
            return False
        if self._remaining_bytes is None:
            return self._budget.fits_download(byte_count)
        # Progress restarts the transport's window, so it renews only while the run is paused or finished.
        previous_count, self._renewal_count = self._renewal_count, self._budget.count_renewals()
        self._remaining_bytes += (self._renewal_count - previous_count) * EPOCH_SHARE * cap_bytes
        return byte_count <= self._remaining_bytes

    def add_request(self, request_id: RequestId, keys: Sequence[BlobKey], byte_count: int) -> None:
        context = self._context
        send_time = context.clock.time() + context.get_backlog_seconds(Priority.CONTROL)
        expiry_time = send_time + REQUEST_LIFETIME_ROUNDS * get_max_round_seconds(context.plan)
        progress = context.transport.get_inbound_progress(request_id[0])
        request = _Request(keys, self._compute_cost(byte_count), expiry_time, progress)
        if self._is_repeat(keys):
            self._repeats.append(request)
        self._requests[request_id] = request
        self._charge_bytes(request.byte_count)

    def record_reply(self, request_id: RequestId, byte_count: int) -> None:
        if request := self._requests.pop(request_id, None):
            self._repeats = [item for item in self._repeats if byte_count or item is not request]
            self._charge_bytes(self._compute_cost(byte_count) - request.byte_count)

    def _is_repeat(self, keys: Sequence[BlobKey]) -> bool:
        return any(key in request.keys for request in self._requests.values() for key in keys)

    def _compute_cost(self, byte_count: int) -> int:
        return compute_wire_bytes(byte_count + BATCH_FRAMING_BYTES, self._context.plan.datagram_bytes)

    def _charge_bytes(self, byte_count: int) -> None:
        if self._remaining_bytes is not None:
            self._remaining_bytes -= byte_count
        self._update_reservation()

    def _update_reservation(self) -> None:
        now = self._context.clock.time()
        self._requests = {key: item for key, item in self._requests.items() if item.expiry_time > now}
        self._repeats = [item for item in self._repeats if item.expiry_time > now]
        get_progress = self._context.transport.get_inbound_progress
        open_bytes = 0
        for (transport_key, _), request in self._requests.items():
            received_bytes = get_progress(transport_key) - request.start_progress
            # More progress than the reply's size belongs to other messages.
            open_bytes += request.byte_count - (received_bytes if 0 < received_bytes < request.byte_count else 0)
        self._budget.reserve_download(0 if self.covers_several_epochs() else open_bytes)
