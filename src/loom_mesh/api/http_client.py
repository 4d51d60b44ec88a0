"""GET requests to a node or a mirror that may be hostile, with bounds on the size and the time of each response.

A redirect is followed only within the server, since it could otherwise send requests into the user's network.
"""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Iterator
from contextvars import ContextVar
from http import HTTPStatus
from typing import TypeVar
from urllib.parse import urljoin, urlsplit

import msgspec
import urllib3

from loom_mesh.learning.data.file_store import MIN_HTTP_BYTES_PER_SECOND
from loom_mesh.learning.data.http_deadline import DeadlinePool, is_temporary_status, read_retry_after
from loom_mesh.learning.data.urls import (
    create_authorization_headers,
    is_url,
    join_url,
    redact_text,
    redact_url,
    remove_credentials,
)

logger = logging.getLogger(__name__)

DEFAULT_TIMEOUT_SECONDS = 30.0
MAX_JSON_BYTES = 32 << 20
MAX_REDIRECT_COUNT = 5
GATEWAY_TIMEOUT_SECONDS = 10.0  # After that, the node behind the proxy has probably stopped.
_READ_CHUNK_BYTES = 2**20
_MAX_ERROR_BYTES = 1024
_RETRY_INTERVAL_SECONDS = 1.0
_WARNING_INTERVAL_SECONDS = 35.0  # Requests with the default timeout end before it.

Value = TypeVar("Value")


class ApiError(OSError):
    """A server is unreachable, refused a request or sent a malformed response."""

    is_temporary = False  # By the rules of HTTP, the same request may succeed later.
    retry_after_seconds = 0.0


class MissingDataError(ApiError):
    """The node answered that it does not have the requested data."""


class NodeBusyError(ApiError):
    """The node has too many requests, is catching up, or is still restoring the requested data."""


class GatewayError(ApiError):
    """A proxy in front of the node reports a temporary failure, as its rate limit does."""


class DeadlineError(ApiError):
    """The time of `limit_request_time` has passed."""


_DEADLINE = ContextVar("deadline", default=math.inf)
_GATEWAY_STATUSES = (HTTPStatus.BAD_GATEWAY, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.GATEWAY_TIMEOUT)
_ERROR_TYPES: dict[int, type[ApiError]] = {
    HTTPStatus.NOT_FOUND: MissingDataError,
    HTTPStatus.SERVICE_UNAVAILABLE: MissingDataError,
    HTTPStatus.TOO_MANY_REQUESTS: NodeBusyError,
}


@contextlib.contextmanager
def limit_request_time(seconds: float) -> Iterator[None]:
    """End this thread's requests with DeadlineError after `seconds` from now, or at their first bytes after that."""
    token = _DEADLINE.set(min(_DEADLINE.get(), time.monotonic() + seconds))
    try:
        yield
    finally:
        _DEADLINE.reset(token)


def stream_response(url: str, path: str, max_bytes: int, timeout_seconds: float) -> Iterator[bytes]:
    """Like `send_request`, but repeat the request to a busy node or proxy for up to `timeout_seconds`."""
    deadline, warning_time = time.monotonic() + timeout_seconds, time.monotonic() + _WARNING_INTERVAL_SECONDS
    gateway_deadline = math.inf  # From the first of consecutive errors of a proxy.
    while True:
        try:
            yield from send_request(url, path, max_bytes, timeout_seconds)
            return
        except (NodeBusyError, GatewayError) as error:
            is_gateway_error = isinstance(error, GatewayError)
            gateway_deadline = (
                min(gateway_deadline, time.monotonic() + GATEWAY_TIMEOUT_SECONDS) if is_gateway_error else math.inf
            )
            delay_seconds = max(_RETRY_INTERVAL_SECONDS, error.retry_after_seconds)
            if time.monotonic() + delay_seconds > min(deadline, gateway_deadline):
                raise
            if time.monotonic() + delay_seconds > _DEADLINE.get():
                raise DeadlineError(str(error)) from None
            if time.monotonic() + error.retry_after_seconds >= warning_time:
                warning_time = time.monotonic() + _WARNING_INTERVAL_SECONDS
                logger.warning("%s; retrying for up to %.0f s", error, deadline - time.monotonic())
        time.sleep(delay_seconds)


def send_request(
    url: str, path: str, max_bytes: int, timeout_seconds: float, min_bytes_per_second: float = MIN_HTTP_BYTES_PER_SECOND
) -> Iterator[bytes]:
    """Yield the decoded body of `path` below `url`, whose credentials and query are sent too.

    `timeout_seconds` limits each socket operation. Beyond that time, a response must average `min_bytes_per_second`.
    """
    description = f"GET {redact_url(url).rstrip('/')}{path}"
    try:
        for chunk in _read_body(url, path, max_bytes, timeout_seconds, min_bytes_per_second):
            if time.monotonic() > _DEADLINE.get():
                raise TimeoutError
            yield chunk
    except ApiError as error:
        error.args = (f"{description} failed: {error}",)
        raise
    except (OSError, urllib3.exceptions.HTTPError) as error:
        if time.monotonic() >= _DEADLINE.get():
            raise DeadlineError(f"{description} has exceeded the time for this source") from None
        failure = ApiError(f"{description} failed: {_describe_transport_error(error)}")
        failure.is_temporary = True
        raise failure from None  # The message of urllib3 may hold the query.


def fetch_json(url: str, path: str, value_type: type[Value], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Value:
    body = b"".join(stream_response(url, path, MAX_JSON_BYTES, timeout_seconds))
    try:
        return msgspec.json.decode(body, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ApiError(f"GET {redact_url(url)}{path} returned an unexpected response: {str(error)!r}") from None


def _read_body(
    url: str, path: str, max_bytes: int, timeout_seconds: float, min_bytes_per_second: float
) -> Iterator[bytes]:
    headers, has_query = create_authorization_headers(url), bool(urlsplit(url).query)
    if not is_url(url) or not urlsplit(url).hostname:
        raise ValueError(f"url={redact_url(url)!r} is invalid; expected http://HOST:PORT")
    url, byte_count = join_url(remove_credentials(url), path), 0
    deadline, final_deadline = time.monotonic() + timeout_seconds, _DEADLINE.get()

    def is_overdue() -> bool:
        return time.monotonic() > min(deadline + byte_count / min_bytes_per_second, final_deadline)

    for _ in range(1 + MAX_REDIRECT_COUNT):
        if (socket_seconds := min(timeout_seconds, final_deadline - time.monotonic())) <= 0:
            raise TimeoutError
        with contextlib.ExitStack() as resources:
            pool = resources.enter_context(contextlib.closing(DeadlinePool(url, 1, socket_seconds)))
            with _report_long_wait(url, socket_seconds):
                response = resources.enter_context(pool.send_request(url, headers, is_overdue))
            if location := response.get_redirect_location():
                url = _resolve_redirect(url, location)
                continue
            if response.status != HTTPStatus.OK:
                raise _create_status_error(response, has_query)
            while chunk := response.read1(_READ_CHUNK_BYTES, decode_content=True):
                byte_count += len(chunk)
                if byte_count > max_bytes:
                    raise ApiError(f"the response exceeds {max_bytes=}")
                yield chunk
            return
    raise ApiError(f"the server has sent more than {MAX_REDIRECT_COUNT} redirects")


@contextlib.contextmanager
def _report_long_wait(url: str, timeout_seconds: float) -> Iterator[None]:
    message = "GET %s has no response yet; the node may be rebuilding an old epoch; waiting for up to %.0f s"
    timer = threading.Timer(_WARNING_INTERVAL_SECONDS, logger.warning, (message, redact_url(url), timeout_seconds))
    timer.daemon = True
    try:
        timer.start()
        yield
    finally:
        timer.cancel()


def _resolve_redirect(url: str, location: str) -> str:
    """The same server is the same origin, or its host with HTTPS instead of HTTP on the default ports."""
    with contextlib.suppress(ValueError):
        old, new = urlsplit(url), urlsplit(urljoin(url, location))
        is_upgrade = (old.scheme, old.port or 80, new.scheme, new.port or 443) == ("http", 80, "https", 443)
        if new.hostname == old.hostname and (is_upgrade or (new.scheme, new.port) == (old.scheme, old.port)):
            return remove_credentials(new.geturl())
    target = redact_url(location).partition("?")[0][:200]
    raise ApiError(f"it redirects to {target!r} on another server; name the final URL instead")


def _create_status_error(response: urllib3.BaseHTTPResponse, has_query: bool) -> ApiError:
    node_message, error_type = None, _ERROR_TYPES.get(response.status, ApiError)
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, KeyError, urllib3.exceptions.HTTPError):
        node_message = msgspec.json.decode(response.read(_MAX_ERROR_BYTES), type=dict[str, str])["error"]
    if "Retry-After" in response.headers:
        error_type = NodeBusyError
    elif node_message is None and response.status in _GATEWAY_STATUSES:
        error_type = GatewayError
    # The server's text may quote the query.
    reason = " for a URL with a query" if has_query else "" if node_message is None else f", {node_message!r}"
    error = error_type(f"status {response.status}{reason}")
    error.is_temporary = error_type is NodeBusyError or is_temporary_status(response.status)
    error.retry_after_seconds = read_retry_after(response)
    return error


def _describe_transport_error(error: BaseException) -> str:
    """urllib3 wraps the cause in errors that describe its own objects."""
    while not isinstance(error, OSError) and error.__cause__:
        error = error.__cause__
    return str(error.strerror or error) if isinstance(error, OSError) else redact_text(repr(error))
