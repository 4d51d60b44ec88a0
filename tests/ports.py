"""Ports that a test can bind, free and bind again while other tests run.

A probe of port 0 is not enough: once it is closed, the system can assign that port to any other socket.
"""

import contextlib
import random
import socket

HOST = "127.0.0.1"
RESERVABLE_PORTS = range(27_000, 28_000, 2)  # Below every system's ephemeral ports. The next port is each one's lock.


def acquire_port(cleanup):
    """Return a port that is free for TCP and UDP. No process gets it again until the exit stack `cleanup` closes."""
    for port in random.Random().sample(RESERVABLE_PORTS, len(RESERVABLE_PORTS)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as attempt:
            attempt.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((HOST, port + 1))
            with socket.create_server((HOST, port)), socket.socket(type=socket.SOCK_DGRAM) as probe:
                probe.bind((HOST, port))
            cleanup.push(attempt.pop_all())
            return port
    raise OSError(f"no port in {RESERVABLE_PORTS} is free")
