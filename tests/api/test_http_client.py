import contextlib
import socket
import threading
import time

import pytest

from loom_mesh.api.http_client import ApiError, stream_response


@pytest.mark.parametrize("prefix", [b"HTTP/1.1 200 OK\r\nName: ", b"HTTP/1.1 200 OK\r\nContent-Length: 9999\r\n\r\n"])
def test_response_below_the_minimum_rate_times_out(prefix):
    def send_slowly(server):
        with server.accept()[0] as connection, contextlib.suppress(OSError):
            connection.sendall(prefix)
            for _ in range(500):
                connection.sendall(b"a")
                time.sleep(0.02)

    with socket.create_server(("127.0.0.1", 0)) as server:
        (thread := threading.Thread(target=send_slowly, args=(server,))).start()
        with pytest.raises(ApiError, match="too slow"):
            list(stream_response(f"http://127.0.0.1:{server.getsockname()[1]}", "/", 2**20, 1.0))
        thread.join()
