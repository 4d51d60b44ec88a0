"""Joins the routers of several machines over one UDP port each.

Besides the nodes' packets, a machine sends only its own `MachineStatus`. Each launcher derives what to do from the
scenario and from those; none takes commands.
"""

import contextlib
import ctypes
import math
import struct
import time
from collections.abc import Iterator, Sequence
from enum import IntEnum
from multiprocessing.sharedctypes import RawArray

from loom_mesh.network.interface import Address
from loom_mesh.testbed.emulation.links import open_datagram_socket
from loom_mesh.testbed.emulation.profile import MTU_BYTES

SECONDS = struct.Struct("!d")
PACKET_HEADER = struct.Struct("!dd")  # The times of sending and of arrival, on the sender's clock.
MAX_CLOCK_DRIFT = 1e-4
MAX_CLOCK_STEP_SECONDS = 1.0  # A larger change of the offset follows a reboot or a replacement of the machine.
RUN_PREFIX_BYTES = 8
REPEAT_INTERVAL_SECONDS = 1.0  # Of an unchanged status, while the mesh runs.
SILENCE_TIMEOUT_SECONDS = 15.0  # Then a machine counts as failed.


class Phase(IntEnum):
    LOADING = 0
    READY = 1
    RUNNING = 2
    SETTLING = 3  # The run is over, and the machine waits for its nodes to reach the last epoch.
    SETTLED = 4
    COUNTED = 5  # The machine has read the disks of its nodes.
    PROBED = 6  # The machine has no more requests to its nodes, which may ask those of other machines.
    COLLECTED = 7  # The first machine has all histories and the results of all replays.


class MachineStatus(ctypes.BigEndianStructure):
    _fields_ = (
        ("epoch", ctypes.c_uint32),  # The latest one that an honest node has finalized.
        ("chain_epoch", ctypes.c_uint32),  # The latest one that the observer has fetched, from `Phase.SETTLED` on.
        ("copy_count", ctypes.c_uint32),  # Of the rarest epoch on its nodes' disks, from `Phase.COUNTED` on.
        ("overrun_count", ctypes.c_uint32),
        ("cpu_wait_share", ctypes.c_float),
        ("is_stopped", ctypes.c_uint8),  # The run ends early, on request.
        ("phase", ctypes.c_uint8),
    )


class Progress:
    """By machine index, in memory that the launcher shares with its router. Times are on this machine's clock."""

    def __init__(self, machine_count: int, machine_index: int) -> None:
        self.machines: Sequence[MachineStatus] = list(RawArray(MachineStatus, machine_count))
        self.local = self.machines[machine_index]
        self.origins = RawArray("d", [math.nan] * machine_count)  # The start of the run.
        self.arrival_times = RawArray("d", [-math.inf] * machine_count)  # Of the latest status.
        self.arrival_times[machine_index] = math.inf
        self.has_other_run = RawArray("B", machine_count)

    @property
    def epoch(self) -> int:
        return int(max(machine.epoch for machine in self.machines))

    @property
    def phase(self) -> Phase:
        return Phase(max(machine.phase for machine in self.machines))

    def is_alive(self, machine_index: int) -> bool:
        return bool(time.monotonic() < self.arrival_times[machine_index] + SILENCE_TIMEOUT_SECONDS)

    def has_all_reached(self, phase: Phase) -> bool:
        return all(machine.phase >= phase or not self.is_alive(index) for index, machine in enumerate(self.machines))


class PeerClock:
    """Converts another machine's times. The offset includes the least delay of the tunnel, but not its jitter."""

    def __init__(self) -> None:
        self.offset_seconds, self._sample_time = math.inf, 0.0

    def add_sample(self, send_time: float, now: float) -> None:
        sample, bound = now - send_time, self.offset_seconds + MAX_CLOCK_DRIFT * (now - self._sample_time)
        self.offset_seconds = bound if bound < sample < bound + MAX_CLOCK_STEP_SECONDS else sample
        self._sample_time = now


class Tunnel:
    def __init__(self, hosts: Sequence[Address], machine_index: int, run_id: bytes, progress: Progress) -> None:
        self.machine_count = len(hosts)
        self._hosts, self._index, self._progress = hosts, machine_index, progress
        self._peers = {host: index for index, host in enumerate(hosts) if index != machine_index}
        self._packet_prefix, self._progress_prefix = (run_id[:RUN_PREFIX_BYTES] + tag for tag in (b"D", b"P"))
        self._socket = open_datagram_socket(hosts[machine_index])
        self._sent_status, self._repeat_time = b"", 0.0
        self._clocks = [PeerClock() for _ in hosts]

    def fileno(self) -> int:
        return self._socket.fileno()

    def close(self) -> None:
        self._socket.close()

    def send_packet(self, machine_index: int, packet: bytes, arrival_time: float) -> None:
        header = PACKET_HEADER.pack(time.monotonic(), arrival_time)
        self._send_datagram(self._packet_prefix + header + packet, self._hosts[machine_index])

    def send_progress(self) -> None:
        progress, now, status = self._progress, time.monotonic(), bytes(self._progress.local)
        if status == self._sent_status and now < self._repeat_time and progress.local.phase == Phase.RUNNING:
            return
        self._sent_status, self._repeat_time = status, now + REPEAT_INTERVAL_SECONDS
        for host in self._peers:
            run_seconds = SECONDS.pack(time.monotonic() - progress.origins[self._index])
            self._send_datagram(self._progress_prefix + run_seconds + status, host)

    def receive_packets(self) -> Iterator[tuple[bytes, float]]:
        """Yield the waiting packets with their arrival times, and store the progress reports among them."""
        while True:
            try:
                datagram, sender = self._socket.recvfrom(2 * MTU_BYTES)
            except OSError:
                return
            if (index := self._peers.get(sender[:2])) is None:
                continue
            prefix, body = datagram[: RUN_PREFIX_BYTES + 1], datagram[RUN_PREFIX_BYTES + 1 :]
            if prefix == self._packet_prefix and len(body) > PACKET_HEADER.size:
                send_time, arrival_time = PACKET_HEADER.unpack_from(body)
                (clock := self._clocks[index]).add_sample(send_time, time.monotonic())
                yield body[PACKET_HEADER.size :], arrival_time + clock.offset_seconds
            elif prefix == self._progress_prefix and len(body) == SECONDS.size + ctypes.sizeof(MachineStatus):
                progress, now, status = self._progress, time.monotonic(), body[SECONDS.size :]
                progress.arrival_times[index], progress.origins[index] = now, now - SECONDS.unpack_from(body)[0]
                ctypes.memmove(ctypes.byref(progress.machines[index]), status, len(status))
            else:
                self._progress.has_other_run[index] = True

    def _send_datagram(self, datagram: bytes, host: Address) -> None:
        with contextlib.suppress(OSError):
            self._socket.sendto(datagram, host)
