"""The network checks of `loom doctor`."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable, Sequence

import msgspec

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.reachability import PeerTable
from loom_mesh.crypto.keys import SECRET_BYTES, NodeKey
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Address, Peer, Priority
from loom_mesh.network.messages import Poll, PollReply, decode_message
from loom_mesh.network.udp import UdpSocket
from loom_mesh.node.environment import create_transport_limits

ATTEMPT_COUNT = 3
ATTEMPT_TIMEOUT_SECONDS = 1.5
_POLL_WITHOUT_ENTRIES = Poll(nonce=0, latest_epoch=2**31 - 1)


def poll_peers(genesis: Genesis, peers: Sequence[Peer]) -> dict[bytes, int]:
    """Return the latest epoch by transport key, for the peers that answer. Only nodes of this run can answer."""
    with (
        asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner,
        contextlib.closing(UdpSocket(("", 0))) as udp,
    ):
        epochs: dict[bytes, int] = {}
        keys, is_complete = {peer.transport_key for peer in peers}, asyncio.Event()

        def handle_message(peer: Peer, payload: bytes) -> None:
            if peer.transport_key in keys and isinstance(reply := decode_message(payload), PollReply):
                epochs[peer.transport_key] = reply.latest_epoch
                if len(epochs) == len(keys):
                    is_complete.set()

        def send_polls() -> None:
            for peer in peers:
                if peer.transport_key not in epochs:
                    payload = msgspec.msgpack.encode(_POLL_WITHOUT_ENTRIES)
                    endpoint.send_message(peer, payload, Priority.CONTROL, introduce=True)

        # A one-time key leaves the sessions of a running node undisturbed.
        book = AddressBook(NodeKey(secrets.token_bytes(SECRET_BYTES)), genesis.run_id, {}, lambda: PeerTable({}))
        book.set_hints(peers)
        endpoint = Endpoint(
            runner.get_loop(),
            book,
            udp,
            handle_message,
            lambda prefix: [key for key in keys if key.startswith(prefix)],
            create_transport_limits(genesis.plan),
            sequence_time=time.time(),
        )
        udp.start_receiving(runner.get_loop(), endpoint.receive_datagram)
        runner.run(_repeat_until_set(send_polls, is_complete))
        endpoint.close()
        return epochs


def probe_own_address(listen_address: Address, advertised_address: Address) -> bool:
    """Return whether a datagram from this machine to `advertised_address` arrives at `listen_address`."""
    token, has_arrived = secrets.token_bytes(16), asyncio.Event()
    with (
        asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner,
        contextlib.closing(UdpSocket(listen_address)) as receiver,
        contextlib.closing(UdpSocket(("", 0))) as sender,
    ):
        receiver.start_receiving(runner.get_loop(), lambda data, _: has_arrived.set() if data == token else None)
        runner.run(_repeat_until_set(lambda: sender.send_datagram(token, advertised_address), has_arrived))
    return has_arrived.is_set()


async def _repeat_until_set(send_probe: Callable[[], None], event: asyncio.Event) -> None:
    for _ in range(ATTEMPT_COUNT):
        send_probe()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(event.wait(), ATTEMPT_TIMEOUT_SECONDS)
            return
