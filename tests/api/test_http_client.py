import contextlib
import gzip
import http.server
import socket
import ssl
import subprocess
import threading
import time
from types import SimpleNamespace

import pytest

from loom_mesh import __version__
from loom_mesh.api import http_client
from loom_mesh.api.http_client import ApiError, DeadlineError, limit_request_time, stream_response
from loom_mesh.learning.data.config import DataUnavailableError
from loom_mesh.learning.data.file_store import HttpStore
from loom_mesh.learning.data.urls import create_public_url, redact_text, redact_url


@pytest.fixture
def server():
    """It sends `responses` in order, each a status, headers and a body, and records `requests`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            server.requests.append((self.path, self.headers))
            status, headers, body = server.responses.pop(0)
            self.send_response(status)
            for name, value in ({"Content-Length": len(body)} | headers).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.requests, server.url = [], f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def read_body(url, path="/file", max_bytes=1000):
    return b"".join(stream_response(url, path, max_bytes, 30))


@pytest.mark.parametrize("prefix", [b"HTTP/1.1 200 OK\r\nName: ", b"HTTP/1.1 200 OK\r\nContent-Length: 9999\r\n\r\n"])
def test_response_below_the_minimum_rate_times_out(prefix, monkeypatch):
    clock = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(http_client, "time", clock)

    def send_slowly(server):
        with server.accept()[0] as connection, contextlib.suppress(OSError):
            connection.sendall(prefix)
            for _ in range(500):
                connection.sendall(b"a")
                time.sleep(0.02)
                clock.seconds += 2

    with socket.create_server(("127.0.0.1", 0)) as server:
        (thread := threading.Thread(target=send_slowly, args=(server,))).start()
        with pytest.raises(ApiError, match="too slow"):
            list(stream_response(f"http://127.0.0.1:{server.getsockname()[1]}", "/", 2**20, 100))
        thread.join()


def test_deadline_ends_the_wait_for_a_silent_server():
    with socket.create_server(("127.0.0.1", 0)) as listener, limit_request_time(0.1), pytest.raises(DeadlineError):
        read_body(f"http://127.0.0.1:{listener.getsockname()[1]}")


def test_requests_have_a_user_agent_and_the_query_which_is_never_printed(server, caplog):
    server.responses = [(400, {"Malformed header": "x"}, b'{"error": "sig=secret is invalid"}')] * 2
    url = f"{server.url}/prefix/?sig=secret#fragment"
    with pytest.raises(ApiError, match="prefix/file") as node_failure:
        read_body(url, "/file?offset=1")
    with pytest.raises(DataUnavailableError, match="prefix/file") as data_failure:
        HttpStore(url).read_range("file", 0, 1)
    assert [target for target, _ in server.requests] == ["/prefix/file?sig=secret&offset=1", "/prefix/file?sig=secret"]
    assert {headers["User-Agent"] for _, headers in server.requests} == {f"loom-mesh/{__version__}"}
    assert "secret" not in f"{node_failure.value} {data_failure.value} {caplog.text}"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("GET https://host/a?sig=secret: failed?", "GET https://host/a: failed?"),
        ("url='http://ada:secret@host:80/a#secret' is", "url='http://host:80/a' is"),
        ("http://ada:top secret@host/a?sig=secret", "http://host/a"),
        ("https://host:443/a?user=a@b&sig=secret", "https://..."),
        ("http://ada:secret?secret@host/a", "http://..."),
        ("unrecognized arguments: http://host/a b?sig=secret c", "unrecognized arguments: http://host/a b c"),
    ],
)
def test_redaction_removes_a_query(text, expected):
    assert redact_text(text) == expected


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("http://ada:top secret@host:80/a b?top secret#secret", "http://host:80/a b"),
        ("http://host/a?account=a@b&sig=secret", "http://..."),
        ("http://ada:a#secret@host/a?account=a@b&sig=secret", "http://..."),
        ("http://ada:7/secret@host/a?sig=secret", "http://...host/a"),
        ("http://ada:[secret@host/a?sig=secret", "http://..."),
    ],
)
def test_one_url_is_redacted_whatever_its_characters(url, expected):
    assert redact_url(url) == expected
    with pytest.raises(ValueError, match="has a query") as failure:
        create_public_url(url)
    assert "secret" not in str(failure.value)


def test_trusted_certificate_may_have_only_a_common_name(find_program, tmp_path, monkeypatch):
    options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out certificate.pem"
    subprocess.run([find_program("openssl"), *options.split()], cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")
    with http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            with pytest.raises(ApiError, match="CERTIFICATE_VERIFY_FAILED"):
                read_body(f"https://localhost:{server.server_port}")
            monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "certificate.pem"))
            with pytest.raises(ApiError, match="mismatch"):
                read_body(f"https://127.0.0.1:{server.server_port}")
            with pytest.raises(ApiError, match="status 501"):  # The handler has no methods.
                read_body(f"https://localhost:{server.server_port}")
        finally:
            server.shutdown()


def test_redirect_is_followed_only_within_the_server(server):
    other_url = "http://127.0.0.1:1/file"
    server.responses = [(301, {"Location": "/moved"}, b""), (200, {}, b"body"), (302, {"Location": other_url}, b"")]
    assert read_body(server.url) == b"body"
    with pytest.raises(ApiError, match=f"redirects to '{other_url}'") as failure:
        read_body(server.url)
    assert not failure.value.is_temporary
    server.responses = [(307, {"Location": "/file"}, b"")] * 10
    with pytest.raises(ApiError, match="more than 5 redirects"):
        read_body(server.url)


def test_compressed_body_is_decoded_within_the_limit(server):
    server.responses = [(200, {"Content-Encoding": "gzip"}, gzip.compress(bytes(count))) for count in (1000, 10**7)]
    assert read_body(server.url) == bytes(1000)
    with pytest.raises(ApiError, match="exceeds"):
        read_body(server.url, max_bytes=10**5)


def test_truncated_body_is_a_temporary_error(server):
    server.responses = [(200, {"Content-Length": 100}, b"short")]
    with pytest.raises(ApiError) as failure:
        read_body(server.url)
    assert failure.value.is_temporary


def test_busy_node_is_asked_again_after_retry_after(server, monkeypatch):
    monkeypatch.setattr(http_client, "time", SimpleNamespace(monotonic=time.monotonic, sleep=(delays := []).append))
    server.responses = [(429, {"Retry-After": 7}, b""), (200, {}, b"body")]
    assert (read_body(server.url), delays) == (b"body", [7])


def test_retry_after_holds_for_all_stores_of_a_mirror(server):
    server.responses = [(429, {"Retry-After": 60}, b"")] * 2
    for store in [HttpStore(server.url), HttpStore(server.url)]:
        with pytest.raises(DataUnavailableError, match="429"):
            store.read_range("file", 0, 1)
    assert len(server.requests) == 1


@pytest.mark.parametrize("suffix", ["?account=a@b", "@v1"])
def test_retry_after_does_not_hold_for_another_mirror(server, suffix):
    server.responses = [(429, {"Retry-After": 60}, b""), (200, {}, b"a")]
    busy, healthy = HttpStore(f"{server.url}/busy{suffix}"), HttpStore(f"{server.url}/healthy{suffix}")
    with pytest.raises(DataUnavailableError, match="429"):
        busy.read_range("file", 0, 1)
    assert healthy.read_range("file", 0, 1).content == b"a"


def test_error_of_a_proxy_is_retried_for_a_limited_time_but_not_that_of_a_node(server, monkeypatch):
    delays = []
    monkeypatch.setattr(http_client, "time", SimpleNamespace(monotonic=lambda: sum(delays), sleep=delays.append))
    server.responses = [(503, {}, b"<html>"), (200, {}, b"body"), (503, {}, b'{"error": "ask another node"}')]
    assert read_body(server.url) == b"body"
    with pytest.raises(http_client.MissingDataError):
        read_body(server.url)
    server.responses = [(502, {}, b"")] * 20
    with pytest.raises(ApiError, match="502"):
        read_body(server.url)
    assert sum(delays) == 1 + http_client.GATEWAY_TIMEOUT_SECONDS
