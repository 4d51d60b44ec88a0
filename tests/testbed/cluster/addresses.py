import contextlib
import socket


def find_free_addresses(count):
    """Return loopback addresses whose port is free for both TCP and UDP."""
    addresses = []
    with contextlib.ExitStack() as stack:
        while len(addresses) < count:
            address = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()
            with contextlib.suppress(OSError):
                stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(address)
                addresses.append(address)
    return addresses
