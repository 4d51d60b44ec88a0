"""When a volunteer lets the node take part: hours of the day, and a daily traffic limit. Both use local time."""

import contextlib
import datetime
import re
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from loom_mesh.chain.departures import count_deferral_epochs
from loom_mesh.storage.files import write_atomic_file

MINUTES_PER_DAY = 24 * 60
DEREGISTRATION_EPOCH_COUNT = 10  # In traffic caps. A departure may have to wait for the eviction of absent nodes.
# A crash loses at most this share of the daily limit from the count.
_UNSAVED_LIMIT_SHARE = 0.01


class HourRange(NamedTuple):
    start_minute: int
    minute_count: int

    def contains_time(self, now: datetime.datetime) -> bool:
        return (60 * now.hour + now.minute - self.start_minute) % MINUTES_PER_DAY < self.minute_count


def parse_hour_ranges(text: str) -> tuple[HourRange, ...]:
    """Parse ranges such as "22-7" or "9:30-12:00, 13:00-17:00". A range may span midnight."""
    time_pattern, ranges = r"\s*([01]?[0-9]|2[0-3]|24(?!:(?!00)))(?::([0-5][0-9]))?\s*", []
    for part in text.split(","):
        match = re.fullmatch(f"{time_pattern}[-\N{EN DASH}]{time_pattern}", part)
        if not match:
            raise ValueError(f"{part.strip()!r} is not a range of 24-hour times such as 22:00-07:00")
        start_minute, end_minute = (60 * int(match[index]) + int(match[index + 1] or 0) for index in (1, 3))
        if start_minute == end_minute:
            raise ValueError(f"{part.strip()!r} starts when it ends; the whole day is 0-24")
        ranges.append(HourRange(start_minute, (end_minute - start_minute - 1) % MINUTES_PER_DAY + 1))
    return tuple(ranges)


class DepartureReserves(NamedTuple):
    """The bytes that remain of the daily limit when a node takes each step of its departure."""

    handover_bytes: int
    deregistration_bytes: int  # A handover can take any time, but a registered node that stops may remove the quorum.
    stop_bytes: int  # A margin for the traffic between two checks.


def compute_departure_reserves(base_bytes: int, cap_bytes: int, registry_size: int) -> DepartureReserves:
    """`base_bytes` is the reserve of a departure that the chain does not defer."""
    deferral_bytes = count_deferral_epochs(registry_size) * cap_bytes
    deregistration_bytes = min(base_bytes, DEREGISTRATION_EPOCH_COUNT * cap_bytes)
    return DepartureReserves(base_bytes + deferral_bytes, deregistration_bytes + deferral_bytes, cap_bytes)


class _DailyTraffic(msgspec.Struct):
    date: datetime.date = datetime.date.min
    byte_count: int = 0
    version: Literal[1] = 1
    max_registry_size: int = 0


class Participation:
    def __init__(self, hour_ranges: tuple[HourRange, ...], daily_limit_bytes: int | None, traffic_path: Path) -> None:
        """Without `hour_ranges`, all hours are allowed. `traffic_path` keeps the day's count across restarts."""
        self._hour_ranges, self._daily_limit_bytes, self._traffic_path = hour_ranges, daily_limit_bytes, traffic_path
        self._traffic, self._total_bytes, self._unsaved_bytes = _DailyTraffic(), 0, 0
        self._damage_date: datetime.date | None = None  # The count of this day is unknown.
        try:
            self._traffic = msgspec.json.decode(traffic_path.read_bytes(), type=_DailyTraffic)
        except FileNotFoundError:
            pass
        except msgspec.DecodeError:
            self._damage_date = datetime.date.fromtimestamp(traffic_path.stat().st_mtime)

    def record_traffic(self, total_bytes: int, now: datetime.datetime) -> None:
        """`total_bytes` is the node's counter, which starts from zero whenever the node starts."""
        byte_count = total_bytes - self._total_bytes if total_bytes >= self._total_bytes else total_bytes
        self._total_bytes, self._unsaved_bytes = total_bytes, self._unsaved_bytes + byte_count
        self._traffic = self._get_traffic(now)
        self._traffic.byte_count += byte_count
        if self._unsaved_bytes > _UNSAVED_LIMIT_SHARE * (self._daily_limit_bytes or 0):
            self.save_traffic()

    def record_registry_size(self, registry_size: int, now: datetime.datetime) -> None:
        self._traffic = self._get_traffic(now)
        self._traffic.max_registry_size = max(self._traffic.max_registry_size, registry_size)

    def get_max_registry_size(self, now: datetime.datetime) -> int:
        """A reserve that shrank with the registry would restart the nodes that have just left."""
        return self._get_traffic(now).max_registry_size

    def save_traffic(self) -> None:
        """This syncs on the node's event loop, once per `_UNSAVED_LIMIT_SHARE` of the limit."""
        self._unsaved_bytes = 0
        if self._daily_limit_bytes is not None:
            with contextlib.suppress(OSError):  # The node reports a failing disk itself, and the count stays in memory.
                write_atomic_file(self._traffic_path, msgspec.json.encode(self._traffic))

    def explain_pause(self, now: datetime.datetime, reserve_bytes: int) -> str | None:
        """Return why the node must not run at `now`. It stops `reserve_bytes` early, because leaving takes traffic."""
        if self._hour_ranges and not any(hour_range.contains_time(now) for hour_range in self._hour_ranges):
            return "the time is outside --hours"
        if self._daily_limit_bytes is not None and self._damage_date == now.date():
            return (
                f"{self._traffic_path} is damaged, so today's traffic is unknown; wait until midnight, "
                "or delete it and restart the node"
            )
        if self._daily_limit_bytes is not None and reserve_bytes > self._daily_limit_bytes:
            return (
                f"--daily-traffic is below the {reserve_bytes:,} bytes that a departure from a mesh of "
                f"{self.get_max_registry_size(now)} nodes can take; raise it, or wait until midnight"
            )
        if self.is_traffic_exhausted(now, reserve_bytes):
            return "--daily-traffic is used up until midnight"
        return None

    def is_traffic_exhausted(self, now: datetime.datetime, reserve_bytes: int = 0) -> bool:
        limit_bytes = self._daily_limit_bytes
        return limit_bytes is not None and self._get_traffic(now).byte_count + reserve_bytes > limit_bytes

    def _get_traffic(self, now: datetime.datetime) -> _DailyTraffic:
        return self._traffic if self._traffic.date == now.date() else _DailyTraffic(now.date())
