"""The part of a node's traffic cap that its own epochs leave for catch-up and for the repair of history."""

import statistics
from collections import deque
from collections.abc import Callable

from loom_mesh.gossip.context import NodeContext
from loom_mesh.network.interface import Priority
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.sync.batches import get_batch_bytes

WINDOW_COUNT = 4
OVERDUE_EPOCH_COUNT = 1.2
STALLED_EPOCH_COUNT = 1.5
# A slow epoch can cause renewals too, so they add spare traffic only after this many, and this many epoch durations.
PAUSE_RENEWAL_COUNT = 2
PAUSE_EPOCH_COUNT = 5
# Shares of the traffic cap.
BULK_CAP_SHARE, DOWNLOAD_CAP_SHARE, FRAMING = 0.78, 0.86, 1.07
TARGET_SHARE = 0.7  # Spare traffic fills a typical window up to this...
CATCH_UP_TARGET_SHARE = 0.8  # ...or up to this for a node that will join.
BATCH_LIMIT_SHARE = 0.72  # Batches stop here, and leave the rest for a view change and for urgent requests...
OVERDUE_LIMIT_SHARE = 0.64  # ...or here once the epoch is overdue, which makes both likely.
CONTROL_SHARE = 0.12  # Without this reserve, a fast server fills its window before the epoch's votes arrive.
# With a large cap, the exchange leaves only this multiple of the planned control traffic, and may use the rest.
MAX_CONTROL_FACTOR = 2
IDLE_SHARE = 0.5  # Is spare while the run is finished or paused.
REPAIR_MARGIN_SHARE = 0.1  # History can be recomputed, so its repair leaves this much spare traffic unused.
REPAIR_SHARE = 0.02  # A node downloads this much history per window even without spare traffic.


class SpareBudget:
    def __init__(
        self, context: NodeContext, count_inbound_bytes: Callable[[], int], on_window: Callable[[], None]
    ) -> None:
        """`count_inbound_bytes` returns what the exchange must still receive in this epoch."""
        self._context, self._count_inbound_bytes, self._on_window = context, count_inbound_bytes, on_window
        self._own_bytes: deque[int] = deque(maxlen=WINDOW_COUNT)  # Of the latest epochs, without `charged_bytes`.
        self.charged_bytes = self.window_index = self._renewal_count = self._download_bytes = 0
        self._total_renewal_count = 0
        reserve_bytes = int(CONTROL_SHARE * context.plan.traffic_cap_bytes)
        self._control_bytes = min(reserve_bytes, MAX_CONTROL_FACTOR * context.plan.control_bytes)
        self._exchange_bytes = reserve_bytes - self._control_bytes  # Never spare.
        self.is_lagging = False  # The latest epoch was not finalized live.
        self._has_early_window = False  # The transport's window already belongs to the epoch after the next.
        self._open_window(is_idle=False)

    def start_window(self, is_live: bool) -> None:
        """Call at each finalization. Also starts the window of the transport."""
        if is_live and not (self.is_idle() or self._renewal_count or self._has_early_window):
            window_bytes = self._context.transport.get_window_bytes() + self._exchange_bytes
            self._own_bytes.append(max(0, window_bytes - self.charged_bytes))
        self._renewal_count, self.is_lagging = 0, not is_live
        if not self._has_early_window:
            self._context.transport.start_window()
        self._has_early_window = False
        self._open_window(is_idle=False)

    def start_early_window(self) -> None:
        """Start the transport window that the next finalization would start."""
        self._has_early_window = True
        self._context.record_event("window_started", epoch=self._context.state.epoch + 1)
        self.extend_download_window()

    def extend_download_window(self) -> None:
        """Start a transport window for this node's own download. It renews no spare traffic."""
        self._context.transport.start_window()
        self._transport_window_index = self._context.transport.get_window_index()

    def is_stalled(self) -> bool:
        """Return whether the epoch may be waiting for a voter that is behind."""
        return self._context.count_idle_epochs() > STALLED_EPOCH_COUNT

    def count_renewals(self) -> int:
        self.renew_window()
        return self._total_renewal_count

    def is_idle(self) -> bool:
        """Return whether the run is finished or paused."""
        self.renew_window()
        return self._is_idle

    def renew_window(self) -> None:
        if self._context.transport.get_window_index() != self._transport_window_index:
            self._renewal_count += 1
            self._total_renewal_count += 1
            is_paused = self._context.count_idle_epochs() >= PAUSE_EPOCH_COUNT
            self._open_window(is_idle=is_paused and self._renewal_count >= PAUSE_RENEWAL_COUNT)

    def charge_bytes(self, payload_bytes: int) -> None:
        self.charged_bytes += compute_wire_bytes(payload_bytes, self._context.plan.datagram_bytes)
        self.reserve_download(self._download_bytes)

    def reserve_download(self, byte_count: int) -> None:
        """Keep the exchange from using the room for `byte_count` requested bytes, and for control messages."""
        self._download_bytes = byte_count
        self._context.transport.reserve_bytes(byte_count + self._control_bytes)

    def get_spare_bytes(self, min_share: float = 0, is_catch_up: bool = False) -> float:
        """Return what is left of this window's spare traffic or, if that is more, of `min_share` of the cap."""
        cap_bytes = self._context.plan.traffic_cap_bytes
        if self.is_idle():
            return IDLE_SHARE * cap_bytes - self.charged_bytes
        own_bytes = statistics.fmean(self._own_bytes or [TARGET_SHARE * sum(self._context.plan.budget_bytes.values())])
        target_share = CATCH_UP_TARGET_SHARE if is_catch_up else TARGET_SHARE
        return max(min_share * cap_bytes, target_share * cap_bytes - own_bytes) - self.charged_bytes

    def allows_repair(self) -> bool:
        batch_bytes = get_batch_bytes(self._context.plan)
        period = 1 + int(batch_bytes / (REPAIR_SHARE * self._context.plan.traffic_cap_bytes))
        is_due = self.window_index % period == 0 and not self.charged_bytes
        margin_bytes = REPAIR_MARGIN_SHARE * self._context.plan.traffic_cap_bytes
        return (self.get_spare_bytes() >= batch_bytes + margin_bytes or is_due) and self.fits_batch(2 * batch_bytes)

    def fits_batch(self, payload_bytes: int) -> bool:
        if self._context.released_bytes:  # After several refusals, a voter takes a locked block only in batches.
            return self.fits_window(payload_bytes)
        is_overdue = self._context.count_idle_epochs() > OVERDUE_EPOCH_COUNT
        cap_share = OVERDUE_LIMIT_SHARE if is_overdue else BATCH_LIMIT_SHARE
        return self.fits_window(payload_bytes + self._exchange_bytes, cap_share)

    def fits_download(self, payload_bytes: int) -> bool:
        # Control messages beyond their reserve would hide some of the reserved bytes.
        reserved_bytes = self._download_bytes
        self.reserve_download(0)
        fits = self.fits_window(reserved_bytes + payload_bytes, 1)
        self.reserve_download(reserved_bytes)
        return fits

    def fits_window(self, payload_bytes: int, cap_share: float = BULK_CAP_SHARE) -> bool:
        """Return whether a transfer ends below `cap_share`, and leaves room for the rest of this epoch's delta."""
        transport, plan = self._context.transport, self._context.plan
        used = transport.get_window_bytes() + transport.get_queued_bytes(Priority.BACKGROUND)
        used += self._context.count_withheld_bytes()
        limit = DOWNLOAD_CAP_SHARE * plan.traffic_cap_bytes - FRAMING * self._count_inbound_bytes()
        return used + compute_wire_bytes(payload_bytes, plan.datagram_bytes) <= min(
            limit, cap_share * plan.traffic_cap_bytes
        )

    def _open_window(self, is_idle: bool) -> None:
        context = self._context
        self._is_idle = is_idle or context.state.is_finished
        self._transport_window_index = context.transport.get_window_index()
        if self._is_idle or not self._renewal_count:
            self.charged_bytes = 0
        self.window_index += 1
        self._on_window()
