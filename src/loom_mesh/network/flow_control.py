"""Backpressure: a node whose budget has closed an account tells its peers to stop the requests of that account."""

import math

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.interface import Clock
from loom_mesh.network.path_messages import Throttle
from loom_mesh.network.sessions import Session

MAX_THROTTLE_COUNT = 80  # Per allowance. They fit between the limit of the budget and the cap.


class FlowControl:
    def __init__(self, clock: Clock, budget: TrafficBudget, min_throttle_seconds: float) -> None:
        self._clock, self._budget, self._min_throttle_seconds = clock, budget, min_throttle_seconds
        self._allowance_id, self._first_refusal_time, self._throttle_count = (-1, 0), 0.0, 0
        self._refusal_counts: dict[tuple[bytes, TrafficAccount], tuple[int, float]] = {}  # With expiry times.

    def create_throttle(self, session: Session, account: TrafficAccount) -> Throttle | None:
        """Return the reply, if any, to a request of `account`. The longer a window stays full, the longer it lasts."""
        budget, now = self._budget, self._clock.time()
        if (closed_account := budget.find_closed_account()) is None or account < closed_account:
            return None
        if self._allowance_id != (allowance_id := (budget.window_index, budget.get_limit_bytes())):
            self._allowance_id, self._first_refusal_time, self._throttle_count = allowance_id, now, 0
            self._refusal_counts.clear()
        seconds = math.ceil(max(self._min_throttle_seconds, 2 * (now - self._first_refusal_time)))
        count, expiry_time = self._refusal_counts.get((session.transport_key, closed_account), (0, now))
        count, expiry_time = (count + 1, expiry_time) if now < expiry_time else (1, now + seconds)
        self._refusal_counts[session.transport_key, closed_account] = count, expiry_time
        # A throttle costs as much as a request, so it waits for a second one. Repeats back off.
        if count == 1 or count.bit_count() > 1 or self._throttle_count >= MAX_THROTTLE_COUNT:
            return None
        self._throttle_count += 1
        return Throttle(closed_account, budget.epoch, seconds)

    def handle_throttle(self, session: Session, throttle: Throttle) -> None:
        session.throttle = throttle.account, throttle.epoch, self._clock.time() + throttle.seconds
        session.throttle_extension_count = self._budget.extension_count

    def is_throttled(self, session: Session, account: TrafficAccount) -> bool:
        """A throttle ends with the peer's allowance: at the next block, even if this node lags, or at a renewal."""
        closed_account, epoch, end_time = session.throttle
        is_current = self._budget.epoch <= epoch and session.throttle_extension_count == self._budget.extension_count
        return is_current and self._clock.time() < end_time and account >= closed_account
