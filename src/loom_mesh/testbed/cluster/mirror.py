"""An HTTP mirror of a shard directory on a node's own loopback interface, which fails during a `mirror_outage`."""

import posixpath
import re
import threading
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from loom_mesh.learning.data.file_store import DirectoryStore
from loom_mesh.testbed.emulation.links import LOOPBACK_HOST


class _MirrorServer(ThreadingHTTPServer):
    request_queue_size = 64  # A node opens many connections at once.


def start_mirror(directory: str, is_down: Callable[[], bool]) -> str:
    """Serve until the process ends, and return the URL."""
    store = DirectoryStore(directory)

    class RangeHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_GET(self) -> None:
            if is_down():
                self.send_error(HTTPStatus.SERVICE_UNAVAILABLE)
                return
            first, last = map(int, re.findall("[0-9]+", self.headers["Range"]))
            content, file_size = store.read_range(posixpath.normpath(self.path).lstrip("/"), first, last - first + 1)
            self.send_response_only(HTTPStatus.PARTIAL_CONTENT)
            self.send_header("Content-Range", f"bytes {first}-{first + len(content) - 1}/{file_size}")
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

    server = _MirrorServer((LOOPBACK_HOST, 0), RangeHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://{LOOPBACK_HOST}:{server.server_port}"
