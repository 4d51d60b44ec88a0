"""Requests the operations that neighbors have announced and that this node still lacks."""

import functools
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.messages import MAX_OPERATION_ID_COUNT, OperationRequest
from loom_mesh.overlay.broadcast import REQUEST_DELAY_HOPS
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.timers import Timers

REQUEST_TIMEOUT_HOPS = 4
MAX_REQUESTED_COUNT = 24  # From one peer in one epoch.
MAX_SURPLUS_REQUEST_COUNT = 3  # Per epoch, beyond the quotas. Such an operation may have a guaranteed share.


class OperationRequests:
    def __init__(
        self,
        outbox: Outbox,
        get_hop_seconds: Callable[[], float],
        list_missing_ids: Callable[[Iterable[bytes]], list[bytes]],
        is_quota_full: Callable[[int], bool],
    ) -> None:
        """`is_quota_full` receives the node that would send the operations."""
        self._outbox, self._timers, self._get_hop_seconds = outbox, Timers(outbox), get_hop_seconds
        self._list_missing_ids, self._is_quota_full = list_missing_ids, is_quota_full
        self._offers: dict[int, dict[bytes, None]] = {}  # The announced ids that this node lacks, by peer.
        self._refused_offers: dict[int, dict[bytes, None]] = {}  # Those whose request the budget has refused.
        self._offer_counts: Counter[int] = Counter()
        self._deadlines: dict[bytes, float] = {}
        self._surplus_count = 0

    def start_epoch(self) -> dict[int, dict[bytes, None]]:
        """Renew the limits, and return the offers whose requests were refused."""
        self._deadlines = {key: time for key, time in self._deadlines.items() if time > self._outbox.time()}
        self._offer_counts.clear()
        refused_offers, self._refused_offers, self._surplus_count = self._refused_offers, {}, 0
        return refused_offers

    def is_requested(self, operation_id: bytes) -> bool:
        return operation_id in self._deadlines

    def list_announcers(self, operation_id: bytes) -> list[int]:
        return [node for node, ids in self._offers.items() if operation_id in ids]

    def add_offer(self, node_id: int, operation_id: bytes) -> None:
        if self._offer_counts[node_id] < MAX_REQUESTED_COUNT:
            self._offer_counts[node_id] += 1
            self._offers.setdefault(node_id, {})[operation_id] = None
            self._schedule_request(node_id, REQUEST_DELAY_HOPS)

    def _schedule_request(self, node_id: int, hop_count: float) -> None:
        request = functools.partial(self._send_request, node_id)
        self._timers.schedule(node_id, hop_count * self._get_hop_seconds(), request)

    def _send_request(self, node_id: int) -> None:
        """Request each operation from one announcer at a time, and from each at most once."""
        now, offered = self._outbox.time(), self._list_missing_ids(self._offers.pop(node_id))
        if self._is_quota_full(node_id):
            offered = offered[: min(1, MAX_SURPLUS_REQUEST_COUNT - self._surplus_count)]
            self._surplus_count += len(offered)
        if awaited := [key for key in offered if self._deadlines.get(key, now) > now]:
            self._offers[node_id] = dict.fromkeys(awaited)
            self._schedule_request(node_id, REQUEST_TIMEOUT_HOPS)
        if ids := tuple(key for key in offered if key not in awaited)[:MAX_OPERATION_ID_COUNT]:
            self._deadlines.update(dict.fromkeys(ids, now + REQUEST_TIMEOUT_HOPS * self._get_hop_seconds()))
            on_refused = functools.partial(self._handle_refusal, ids)
            self._outbox.send_message(
                [node_id], OperationRequest(ids), TrafficAccount.MEMBERSHIP, on_refused=on_refused
            )

    def _handle_refusal(self, ids: Sequence[bytes], node_id: int) -> None:
        """`node_id` announces each operation once, so its offers stay until the next window."""
        for key in ids:
            self._deadlines.pop(key, None)
        self._refused_offers.setdefault(node_id, {}).update(dict.fromkeys(ids))
