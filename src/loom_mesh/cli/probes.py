"""The network checks of `loom doctor`."""

import asyncio
import contextlib
import secrets
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

import msgspec
from msgspec.structs import astuple

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.reachability import PeerTable
from loom_mesh.crypto.keys import SECRET_BYTES, NodeKey
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Address, Contact, NetworkStatus, Peer, Priority
from loom_mesh.network.messages import (
    InvitationQuery,
    InvitationReport,
    Message,
    Poll,
    PollReply,
    TaskQuery,
    TaskReport,
    decode_message,
)
from loom_mesh.network.udp import UdpSocket
from loom_mesh.node.environment import create_transport_limits

Reply = TypeVar("Reply")

ATTEMPT_COUNT = 3
ATTEMPT_TIMEOUT_SECONDS = 1.5
_UPLINK_BYTES_PER_SECOND = 100_000  # Keeps the timeouts short in a run that is planned for slow links.
_POLL_WITHOUT_ENTRIES = Poll(nonce=0, latest_epoch=2**31 - 1)


@contextlib.contextmanager
def _open_endpoint(
    genesis: Genesis, peers: Sequence[Contact], listen_address: Address, on_message: Callable[[Peer, bytes], None]
) -> Iterator[tuple[asyncio.Runner, Endpoint]]:
    """A one-time key leaves the sessions of a running node undisturbed."""
    key, table = NodeKey(secrets.token_bytes(SECRET_BYTES)), PeerTable({})
    book = AddressBook(key, genesis.run_id, genesis.founder_addresses, lambda: table)
    book.set_hints(peers)
    limits = create_transport_limits(genesis.plan, _UPLINK_BYTES_PER_SECOND)
    with (
        asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner,
        contextlib.closing(UdpSocket(listen_address)) as udp,
    ):
        endpoint = Endpoint(runner.get_loop(), book, udp, on_message, lambda _: [], limits, wall_time=time.time())
        udp.start_receiving(runner.get_loop(), endpoint.receive_datagram)
        with contextlib.closing(endpoint):
            yield runner, endpoint


def poll_peers(genesis: Genesis, peers: Sequence[Contact]) -> dict[bytes, int]:
    """Return the latest epoch by transport key, for the peers that answer. Only nodes of this run can answer."""
    replies = _collect_replies(genesis, peers, _POLL_WITHOUT_ENTRIES, PollReply)
    return {key: reply.latest_epoch for key, reply in replies.items()}


def query_invitation(genesis: Genesis, peers: Sequence[Contact], query: InvitationQuery) -> InvitationReport | None:
    """Return the most frequent report, or None without any."""
    reports = _collect_replies(genesis, peers, query, InvitationReport).values()
    return statistics.mode(reports) if reports else None


def query_tasks(genesis: Genesis, peers: Sequence[Contact]) -> TaskReport | None:
    """Return the report with the median training speed, or None if no peer is training."""
    reports = (
        item for item in _collect_replies(genesis, peers, TaskQuery(), TaskReport).values() if all(astuple(item))
    )
    ordered = sorted(reports, key=lambda report: report.sequence_count / report.epoch_milliseconds)
    return ordered[len(ordered) // 2] if ordered else None


def _collect_replies(
    genesis: Genesis, peers: Sequence[Contact], request: Message, reply_type: type[Reply]
) -> dict[bytes, Reply]:
    replies: dict[bytes, Reply] = {}
    keys = {peer.transport_key for peer in peers}

    def handle_message(peer: Peer, payload: bytes) -> None:
        if peer.transport_key in keys and isinstance(reply := decode_message(payload), reply_type):
            replies[peer.transport_key] = reply

    def send_requests() -> None:
        for key in keys - replies.keys():
            endpoint.send_message(Peer(key), msgspec.msgpack.encode(request), Priority.CONTROL, introduce=True)

    with _open_endpoint(genesis, peers, ("", 0), handle_message) as (runner, endpoint):
        runner.run(_repeat_until(send_requests, lambda: len(replies) == len(keys)))
    return replies


def measure_reachability(
    genesis: Genesis, peers: Sequence[Contact], listen_address: Address, advertised_address: Address | None
) -> NetworkStatus:
    """Have `peers` and the founders test `listen_address`, as they do when a node starts."""
    with _open_endpoint(genesis, peers, listen_address, lambda peer, payload: None) as (runner, endpoint):
        endpoint.start(advertised_address, is_outbound_only=False)
        runner.run(_repeat_until(lambda: None, endpoint.get_reachability))
        return endpoint.get_network_status()


def probe_own_address(listen_address: Address, advertised_address: Address) -> bool:
    """Return whether a datagram from this machine to `advertised_address` arrives at `listen_address`."""
    token, has_arrived = secrets.token_bytes(16), asyncio.Event()
    with (
        asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner,
        contextlib.closing(UdpSocket(listen_address)) as receiver,
        contextlib.closing(UdpSocket(("", 0))) as sender,
    ):
        receiver.start_receiving(runner.get_loop(), lambda data, _: has_arrived.set() if data == token else None)
        runner.run(_repeat_until(lambda: sender.send_datagram(token, advertised_address), has_arrived.is_set))
    return has_arrived.is_set()


async def _repeat_until(send_probe: Callable[[], None], is_done: Callable[[], object]) -> None:
    for _ in range(ATTEMPT_COUNT):
        send_probe()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ATTEMPT_TIMEOUT_SECONDS):
                while not is_done():
                    await asyncio.sleep(0.02)
                return
