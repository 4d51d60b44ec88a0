"""The cores and the memory that this process may use, within its resource limits and those of its container."""

import contextlib
import math
import os
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

CGROUP_MEMBERSHIP_PATH = Path("/proc/self/cgroup")
CGROUP_ROOT = Path("/sys/fs/cgroup")


def count_usable_cores() -> int:
    counts = [len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1]
    for quota, period in [
        *_read_cgroup_fields("", "cpu.max"),
        *_read_cgroup_fields("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us"),
    ]:
        if quota.isdecimal():
            counts.append(math.ceil(int(quota) / int(period)))
    return min(counts)


def measure_available_memory_bytes() -> int:
    byte_counts = [psutil.virtual_memory().available]
    for limit, usage, *statistics in [
        *_read_cgroup_fields("", "memory.max", "memory.current", "memory.stat"),
        *_read_cgroup_fields("memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "memory.stat"),
    ]:
        if limit.isdecimal():  # The usage includes the page cache, which the kernel reclaims.
            cache_bytes = sum(int(statistics[statistics.index(name) + 1]) for name in ("active_file", "inactive_file"))
            byte_counts.append(int(limit) - int(usage) + cache_bytes)
    if sys.platform == "linux":
        process = psutil.Process()
        memory = process.memory_info()
        for resource, used_bytes in ((psutil.RLIMIT_AS, memory.vms), (psutil.RLIMIT_DATA, memory.data)):
            if (limit_bytes := process.rlimit(resource)[0]) != psutil.RLIM_INFINITY:
                byte_counts.append(limit_bytes - used_bytes)
    return max(0, min(byte_counts))


def _read_cgroup_fields(controller: str, *file_names: str) -> Iterator[list[str]]:
    """Yield the words of `file_names` for this process's cgroup and each ancestor. `controller` "" is cgroup v2."""
    for line in CGROUP_MEMBERSHIP_PATH.read_text().splitlines() if CGROUP_MEMBERSHIP_PATH.exists() else []:
        _, controllers, path = line.split(":", 2)
        if controller in controllers.split(","):
            relative_path = Path(path.lstrip("/"))
            for ancestor in (relative_path, *relative_path.parents):
                with contextlib.suppress(OSError):  # The controller is disabled, or the path is outside the container.
                    directory = CGROUP_ROOT / controller / ancestor
                    yield [word for name in file_names for word in (directory / name).read_text().split()]
