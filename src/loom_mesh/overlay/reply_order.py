"""Distinguishes a lost request from one whose reply waits in the queue of this node's downlink, like RACK (RFC 8985).

That queue delays the replies of all sources in order. A source that withholds is overtaken by the others instead, so it
cannot lengthen its own timeout while they have chunks to deliver.
"""

import math

REORDERING_SHARE = 0.5  # Of a timeout. The replies to requests within this interval may arrive in any order.
MAX_TIMEOUT_FACTOR = 8


class ReplyOrder:
    def __init__(self) -> None:
        self._reply_time = self._answered_request_time = -math.inf  # The latest of each.
        self._round_trip_seconds = 0.0  # Of the latest reply, with its time in the queue.

    def record_reply(self, request_time: float, now: float) -> None:
        self._round_trip_seconds = now - request_time
        self._reply_time, self._answered_request_time = now, max(self._answered_request_time, request_time)

    def compute_deadline(self, request_time: float, timeout_seconds: float) -> float:
        """Until a later request is answered, each reply restarts the timeout, which is at least two round trips."""
        if self._answered_request_time > request_time + REORDERING_SHARE * timeout_seconds:
            return request_time + timeout_seconds
        seconds = min(MAX_TIMEOUT_FACTOR * timeout_seconds, max(timeout_seconds, 2 * self._round_trip_seconds))
        return max(request_time, self._reply_time) + seconds
