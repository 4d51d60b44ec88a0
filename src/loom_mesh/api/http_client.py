"""Size-bounded GET requests to a node that may be hostile. Redirects are not followed."""

import contextlib
import functools
import http.client
import logging
import math
import threading
import time
from collections.abc import Iterator
from contextvars import ContextVar
from typing import TypeVar
from urllib.parse import quote, urlsplit

import msgspec

from loom_mesh.learning.data.file_store import MIN_HTTP_BYTES_PER_SECOND
from loom_mesh.learning.data.http_deadline import DeadlineResponse
from loom_mesh.learning.data.urls import create_authorization_headers, is_url, redact_url

logger = logging.getLogger(__name__)

DEFAULT_TIMEOUT_SECONDS = 30.0
MAX_JSON_BYTES = 32 << 20
_READ_CHUNK_BYTES = 2**20
_RETRY_INTERVAL_SECONDS = 1.0
_WARNING_INTERVAL_SECONDS = 35.0  # Requests with the default timeout end before it.

Value = TypeVar("Value")


class ApiError(OSError):
    """A node is unreachable, refused a request or sent a malformed response."""


class MissingDataError(ApiError):
    """The node answered that it does not have the requested data."""


class NodeBusyError(ApiError):
    """The node has too many requests, is catching up, or is still restoring the requested data."""


class DeadlineError(ApiError):
    """The time of `limit_request_time` has passed."""


_DEADLINE = ContextVar("deadline", default=math.inf)
_ERROR_TYPES: dict[int, type[ApiError]] = {
    http.HTTPStatus.NOT_FOUND: MissingDataError,
    http.HTTPStatus.SERVICE_UNAVAILABLE: MissingDataError,
    http.HTTPStatus.TOO_MANY_REQUESTS: NodeBusyError,
}


@contextlib.contextmanager
def limit_request_time(seconds: float) -> Iterator[None]:
    """End this thread's responses at their first bytes after `seconds` from now."""
    token = _DEADLINE.set(time.monotonic() + seconds)
    try:
        yield
    finally:
        _DEADLINE.reset(token)


def stream_response(
    url: str, path: str, max_bytes: int, timeout_seconds: float, min_bytes_per_second: float = MIN_HTTP_BYTES_PER_SECOND
) -> Iterator[bytes]:
    """`timeout_seconds` limits each socket operation, and the time for which the request is repeated to a busy node.

    Beyond that time, a response must average `min_bytes_per_second`.
    """
    deadline, warning_time = time.monotonic() + timeout_seconds, time.monotonic() + _WARNING_INTERVAL_SECONDS
    while True:
        try:
            for chunk in _send_request(url, path, max_bytes, timeout_seconds, min_bytes_per_second):
                if time.monotonic() > _DEADLINE.get():
                    raise DeadlineError(f"GET {redact_url(url)}{path} has exceeded the time for this source")
                yield chunk
            return
        except NodeBusyError as error:
            if time.monotonic() + _RETRY_INTERVAL_SECONDS > deadline:
                raise
            if time.monotonic() >= warning_time:
                warning_time = time.monotonic() + _WARNING_INTERVAL_SECONDS
                logger.warning("%s; retrying for up to %.0f s", error, deadline - time.monotonic())
        time.sleep(_RETRY_INTERVAL_SECONDS)


def _wait_for_response(connection: http.client.HTTPConnection, url: str) -> http.client.HTTPResponse:
    message = "GET %s has no response yet; the node may be rebuilding an old epoch; waiting for up to %.0f s"
    timer = threading.Timer(_WARNING_INTERVAL_SECONDS, logger.warning, (message, url, connection.timeout))
    try:
        timer.start()
        return connection.getresponse()
    finally:
        timer.cancel()


def _send_request(
    url: str, path: str, max_bytes: int, timeout_seconds: float, min_bytes_per_second: float
) -> Iterator[bytes]:
    headers, parts, url = create_authorization_headers(url), urlsplit(url), redact_url(url)
    if not is_url(url) or not parts.hostname:
        raise ValueError(f"{url=} is invalid; expected http://HOST:PORT")
    connection_type = http.client.HTTPSConnection if parts.scheme == "https" else http.client.HTTPConnection
    port, error_type = parts.port or connection_type.default_port, ApiError
    deadline, byte_count = time.monotonic() + timeout_seconds, 0

    def is_overdue() -> bool:
        return time.monotonic() > deadline + byte_count / min_bytes_per_second

    try:
        with contextlib.closing(connection_type(parts.hostname, port, timeout=timeout_seconds)) as connection:
            connection.response_class = functools.partial(DeadlineResponse, is_overdue=is_overdue)  # type: ignore[assignment]
            connection.request("GET", quote(parts.path.rstrip("/"), safe="/%") + path, headers=headers)
            with _wait_for_response(connection, url.rstrip("/") + path) as response:
                if response.status != http.HTTPStatus.OK:
                    error_type = _ERROR_TYPES.get(response.status, ApiError)
                    error_type = NodeBusyError if response.getheader("Retry-After") else error_type
                    raise OSError(f"status {response.status}{_describe_failure(response.read(1024))}")
                while chunk := response.read1(_READ_CHUNK_BYTES):
                    byte_count += len(chunk)
                    if byte_count > max_bytes:
                        raise OSError(f"the response exceeds {max_bytes=}")
                    yield chunk
                if response.length:
                    raise OSError(f"the response ended {response.length} bytes early")
    except (OSError, http.client.HTTPException, TypeError) as error:  # The header parser can raise TypeError.
        reason = (error.strerror or error) if isinstance(error, OSError) else repr(error)
        raise error_type(f"GET {url.rstrip('/')}{path} failed: {reason}") from error


def fetch_json(url: str, path: str, value_type: type[Value], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Value:
    body = b"".join(stream_response(url, path, MAX_JSON_BYTES, timeout_seconds))
    try:
        return msgspec.json.decode(body, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ApiError(f"GET {redact_url(url)}{path} returned an unexpected response: {str(error)!r}") from None


def _describe_failure(body: bytes) -> str:
    try:
        return f", {msgspec.json.decode(body, type=dict[str, str])['error']!r}"
    except (msgspec.DecodeError, UnicodeDecodeError, KeyError):
        return ""
