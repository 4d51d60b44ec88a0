"""The records with which a node follows an upgrade that it has missed: their files, server and download.

Different runs share no session keys, so a stalled node asks its peers for these files of `upgrades/`:

ID.end      The last block and the state before it. Its signers must be over half of the registry that the node knows.
ID.block-N  One of the last blocks with its delta, checked against its certificate and manifest.
ID.start    The root of the successor's weights, checked against the founders' first commit certificate. Only the new
            release can check it, and that downloads the missed blocks if it is false.
ID.votes    Single commit votes for the last block, with which public nodes add signers to ID.end.

A node also answers that an ancestor of its run has a successor. That has no proof, and only explains a stall.
"""

import asyncio
import contextlib
import random
from collections import deque
from collections.abc import Callable, Sequence
from enum import StrEnum
from pathlib import Path
from typing import TypeVar

from loom_mesh.chain.genesis import Genesis
from loom_mesh.filesystem.directories import create_directory
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Address
from loom_mesh.network.record_transfer import CHUNK_BYTES, NAME_BYTES, RecordClient, RecordServer, fetch_record
from loom_mesh.network.udp import UdpSocket
from loom_mesh.network.wire import count_ip_bytes
from loom_mesh.node.core import NodeCore
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.files import write_atomic_file

MAX_END_BYTES = 2**26
PEERS_PER_ROUND = 3
MAX_RETRY_SECONDS = 120.0  # Between two rounds.
FIRST_FETCH_TIMEOUT_SECONDS = 30.0
MAX_CONTACT_COUNT = 64
MAX_SENDER_COUNT = 16
RECENT_DATAGRAM_COUNT = 256
BLOCK_RECORD_COUNT = 32  # A node that is further behind has misses, so the successor does not need its vote.

Value = TypeVar("Value")


class RecordKind(StrEnum):
    END = "end"  # A `RunEnd`.
    START = "start"  # A `SuccessorStart`.
    VOTES = "votes"  # A `LastVotes`.
    CONTINUED = "continued"  # It has no file.


# Each is a `BlockRecord`, the last block first. They exist until the successor has a block.
BLOCK_KINDS = tuple(f"block-{age}" for age in range(BLOCK_RECORD_COUNT))
_REQUEST_SUFFIXES: dict[str, bytes] = {
    **{kind: kind[0].encode() for kind in RecordKind},
    **{kind: bytes([age]) for age, kind in enumerate(BLOCK_KINDS)},
}


class RecordPeers:
    """The nodes that a running node can ask: its public contacts, and the latest senders, of any run."""

    def __init__(self, endpoint: Endpoint, udp_socket: UdpSocket) -> None:
        self._endpoint, self._socket, self._client = endpoint, udp_socket, RecordClient(self._send_request)
        self.sender_addresses: deque[Address] = deque(maxlen=RECENT_DATAGRAM_COUNT)
        self.fetch_record = self._client.fetch_record

    def list_public_addresses(self) -> list[Address]:
        keys = self._endpoint.list_contacts()
        keys = random.sample(keys, min(MAX_CONTACT_COUNT, len(keys)))
        addresses = [address for key in keys for address in self._endpoint.address_book.list_public_addresses(key)]
        return list(dict.fromkeys([*addresses, *filter(None, map(self._endpoint.find_contact_address, keys))]))

    def list_addresses(self) -> list[Address]:
        """Anyone can be a sender, so a flood displaces no contact."""
        senders = list(set(self.sender_addresses))
        senders = random.sample(senders, min(MAX_SENDER_COUNT, len(senders)))
        return list(dict.fromkeys([*self.list_public_addresses(), *senders]))

    def handle_reply(self, data: bytes, address: Address) -> bool:
        if is_expected := self._client.handle_reply(data, address):
            self._endpoint.received_bytes += count_ip_bytes(data, address)
        return is_expected

    def _send_request(self, data: bytes, address: Address) -> None:
        self._socket.send_datagram(data, address)
        self._endpoint.sent_bytes += count_ip_bytes(data, address)


class UpgradeRecords:
    """The records of one ended run. Without `peers`, each download has its own socket."""

    def __init__(self, directory: DataDirectory, run_id: bytes, peers: RecordPeers | None = None) -> None:
        self._directory, self._run_prefix = directory, run_id[: NAME_BYTES - 1]
        self._fetch_record = peers.fetch_record if peers else fetch_record
        self._timeout_seconds = FIRST_FETCH_TIMEOUT_SECONDS

    def get_path(self, kind: str) -> Path:
        return self._directory.upgrades_path / f"{self._run_prefix.hex()}.{kind}"

    def read_record(self, kind: str, decode: Callable[[bytes], Value]) -> Value | None:
        """Return None if the file is missing, or `decode` raises ValueError."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            return decode(self.get_path(kind).read_bytes())
        return None

    def write_record(self, kind: str, data: bytes) -> None:
        create_directory(self._directory.upgrades_path)
        write_atomic_file(self.get_path(kind), data)

    async def request_record(self, kind: str, address: Address, max_bytes: int) -> bytes | None:
        """Return the unverified answer of one peer."""
        download = self._fetch_record(address, self._run_prefix + _REQUEST_SUFFIXES[kind], max_bytes)
        try:
            return await asyncio.wait_for(download, self._timeout_seconds)
        except TimeoutError:  # Either this peer stalls the transfer, or every peer needs longer.
            self._timeout_seconds *= 2
            return None

    async def download_record(
        self, kind: str, addresses: Sequence[Address], genesis: Genesis, decode: Callable[[bytes], Value]
    ) -> Value | None:
        """Ask a few random peers, and store the first record for which `decode` raises no ValueError."""
        for address in random.sample(addresses, min(PEERS_PER_ROUND, len(addresses))):
            data = await self.request_record(kind, address, MAX_END_BYTES + genesis.plan.max_delta_bytes)
            with contextlib.suppress(ValueError):
                if data:
                    value = await asyncio.to_thread(decode, data)
                    await asyncio.to_thread(self.write_record, kind, data)
                    return value
        return None


class UpgradeRecordServer:
    """Serves the records of every run that the directory has seen end, from bytes that the node's cap has spare."""

    def __init__(self, directory: DataDirectory, core: NodeCore, endpoint: Endpoint, udp_socket: UdpSocket) -> None:
        self._directory, self._core, self._endpoint, self._socket = directory, core, endpoint, udp_socket
        self._server = RecordServer(self._read_chunk)
        self._window_start_time, self._window_bytes = core.outbox.time(), 0

    def handle_request(self, request: bytes, address: Address) -> None:
        local, now = self._core.local, self._core.outbox.time()
        if now > self._window_start_time + local.timing.epoch_seconds:
            self._window_start_time, self._window_bytes = now, 0
        is_idle = local.state.is_finished or self._endpoint.budget.is_extended()
        has_spare_bytes = is_idle or self._endpoint.budget.count_spare_bytes() > CHUNK_BYTES
        has_quota = has_spare_bytes and self._window_bytes < local.plan.upgrade_record_bytes
        if (reply := self._server.create_reply(request, address, has_quota)) is None:
            return
        self._socket.send_datagram(reply, address)
        if len(reply) > len(request):  # Anyone can cause the other replies, so they must not spend the budget.
            self._window_bytes += count_ip_bytes(request, address) + count_ip_bytes(reply, address)
            self._endpoint.received_bytes += count_ip_bytes(request, address)
            self._endpoint.sent_bytes += count_ip_bytes(reply, address)

    def _read_chunk(self, name: bytes, offset: int) -> tuple[int, bytes] | None:
        if name.endswith(_REQUEST_SUFFIXES[RecordKind.CONTINUED]):
            ancestor_ids = self._core.archive.rules.genesis.ancestor_run_ids
            return (1, b"\x01"[offset:]) if any(run_id.startswith(name[:-1]) for run_id in ancestor_ids) else None
        records = UpgradeRecords(self._directory, name)
        for kind in (kind for kind, suffix in _REQUEST_SUFFIXES.items() if name.endswith(suffix)):
            with contextlib.suppress(OSError), records.get_path(kind).open("rb") as file:
                file.seek(offset)
                data = file.read(CHUNK_BYTES)
                return file.seek(0, 2), data
        return None
