"""Joins the routers of several machines over one UDP port each.

Besides the nodes' packets, a machine sends only its own progress: its phase, its latest finalized epoch and its run
time. Each launcher derives what to do from the scenario and from that progress; none takes commands.
"""

import contextlib
import math
import struct
import time
from collections.abc import Iterator, Sequence
from enum import IntEnum
from multiprocessing.sharedctypes import RawArray

from loom_mesh.network.interface import Address
from loom_mesh.testbed.emulation.links import open_datagram_socket
from loom_mesh.testbed.emulation.profile import MTU_BYTES

PROGRESS = struct.Struct("!BId")
RUN_PREFIX_BYTES = 8


class Phase(IntEnum):
    LOADING = 0
    READY = 1
    RUNNING = 2
    SETTLING = 3  # The run is over, and the machine waits for its nodes to reach the last epoch.
    SETTLED = 4


class Progress:
    """By machine index, in memory that the launcher shares with its router."""

    def __init__(self, machine_count: int) -> None:
        self.phases = RawArray("B", machine_count)
        self.epochs = RawArray("I", machine_count)
        self.origins = RawArray("d", [math.nan] * machine_count)  # Start of the run, on this machine's monotonic clock.
        self.has_other_run = RawArray("B", machine_count)


class Tunnel:
    def __init__(self, hosts: Sequence[Address], machine_index: int, run_id: bytes, progress: Progress) -> None:
        self.machine_count = len(hosts)
        self._hosts, self._index, self._progress = hosts, machine_index, progress
        self._peers = {host: index for index, host in enumerate(hosts) if index != machine_index}
        self._packet_prefix, self._progress_prefix = (run_id[:RUN_PREFIX_BYTES] + tag for tag in (b"D", b"P"))
        self._socket = open_datagram_socket(hosts[machine_index])

    def fileno(self) -> int:
        return self._socket.fileno()

    def close(self) -> None:
        self._socket.close()

    def send_packet(self, machine_index: int, packet: bytes) -> None:
        self._send_datagram(self._packet_prefix + packet, self._hosts[machine_index])

    def send_progress(self) -> None:
        progress, index = self._progress, self._index
        for host in self._peers:
            fields = (progress.phases[index], progress.epochs[index], time.monotonic() - progress.origins[index])
            self._send_datagram(self._progress_prefix + PROGRESS.pack(*fields), host)

    def receive_packets(self) -> Iterator[bytes]:
        """Yield the waiting packets, and store the progress reports among them."""
        while True:
            try:
                datagram, sender = self._socket.recvfrom(2 * MTU_BYTES)
            except OSError:
                return
            if (index := self._peers.get(sender[:2])) is None:
                continue
            prefix, body = datagram[: RUN_PREFIX_BYTES + 1], datagram[RUN_PREFIX_BYTES + 1 :]
            if prefix == self._packet_prefix:
                yield body
            elif prefix == self._progress_prefix and len(body) == PROGRESS.size:
                phase, self._progress.epochs[index], run_seconds = PROGRESS.unpack(body)
                self._progress.origins[index] = time.monotonic() - run_seconds
                self._progress.phases[index] = phase
            else:
                self._progress.has_other_run[index] = True

    def _send_datagram(self, datagram: bytes, host: Address) -> None:
        with contextlib.suppress(OSError):
            self._socket.sendto(datagram, host)
