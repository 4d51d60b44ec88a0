"""Each machine serves a few finished files over HTTP, read-only, and the other machines download them."""

import contextlib
import functools
import socket
import tempfile
import time
from collections.abc import Iterator
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from loom_mesh.api.http_client import ApiError, stream_response
from loom_mesh.network.udp import format_address
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.testbed.emulation.network import EmulatedNetwork
from loom_mesh.testbed.emulation.processes import fork_process
from loom_mesh.testbed.emulation.tunnel import Phase

MAX_FILE_BYTES = 1 << 32
RETRY_INTERVAL_SECONDS = 0.3
REQUEST_TIMEOUT_SECONDS = 30.0


class _QuietHandler(SimpleHTTPRequestHandler):
    def log_message(self, format: str, *arguments: object) -> None:
        """Clients poll for files that do not exist yet."""


class PublishedFiles:
    def __init__(self, network: EmulatedNetwork, directory: Path) -> None:
        self._network, self._directory = network, directory

    def publish_file(self, name: str, content: bytes) -> None:
        write_atomic_file(self._directory / name, content)

    def download_file(self, machine_index: int, name: str) -> bytes | None:
        """Wait until the machine has published `name`. Return None if it fails first."""
        network, progress = self._network, self._network.progress
        if machine_index == network.machine_index:
            return (self._directory / name).read_bytes()
        url = f"http://{format_address(network.hosts[machine_index])}"
        while progress.is_alive(machine_index) and progress.machines[machine_index].phase >= Phase.SETTLING:
            with contextlib.suppress(ApiError):
                return b"".join(stream_response(url, f"/{name}", MAX_FILE_BYTES, REQUEST_TIMEOUT_SECONDS))
            time.sleep(RETRY_INTERVAL_SECONDS)
        return None


def _serve_directory(listener: socket.socket, directory: str) -> None:
    handler = functools.partial(_QuietHandler, directory=directory)
    server = ThreadingHTTPServer(listener.getsockname(), handler, bind_and_activate=False)
    server.socket.close()
    server.socket = listener
    server.serve_forever()


@contextlib.contextmanager
def serve_files(network: EmulatedNetwork) -> Iterator[PublishedFiles]:
    """Listen on the TCP port of this machine, if there are several."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        if listener := network.listener:
            process = fork_process(lambda: _serve_directory(listener, directory))
            cleanup.callback(process.join)
            cleanup.callback(process.kill)
        yield PublishedFiles(network, Path(directory))
