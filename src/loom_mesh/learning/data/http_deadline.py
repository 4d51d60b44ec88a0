"""HTTP requests with a deadline for the whole response. The timeout of urllib3 restarts with every byte."""

import contextlib
import http.client
import io
import logging
import ssl
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any
from urllib.parse import urlsplit

import urllib3

from loom_mesh import __version__
from loom_mesh.learning.data.urls import redact_text

MAX_RETRY_AFTER_SECONDS = 600.0
_COMMON_HEADERS = {"User-Agent": f"loom-mesh/{__version__}"}  # Firewalls of CDNs refuse requests without one.
_IS_OVERDUE: ContextVar[Callable[[], bool]] = ContextVar("is_overdue")


def _redact_record(record: logging.LogRecord) -> bool:
    record.msg, record.args = redact_text(record.getMessage()), ()
    return True


logging.getLogger("urllib3.connection").addFilter(_redact_record)  # Its warning of malformed headers has the URL.


class _DeadlineReader(io.RawIOBase):
    def __init__(self, stream: Any, is_overdue: Callable[[], bool]) -> None:
        self._stream, self._is_overdue = stream, is_overdue

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        byte_count: int = self._stream.readinto(buffer)
        if self._is_overdue():
            raise TimeoutError("the response is too slow")
        return byte_count

    def close(self) -> None:
        self._stream.close()
        super().close()


class StrictResponse(http.client.HTTPResponse):
    def _read_next_chunk_size(self) -> int:
        """`http.client` reads a chunk of negative size to the end of the stream, whatever the caller's limit."""
        size: int = super()._read_next_chunk_size()  # type: ignore[misc]
        if size < 0:
            raise ValueError(f"chunk {size=} is negative")
        return size


class DeadlineResponse(StrictResponse):
    def __init__(self, *arguments: Any, is_overdue: Callable[[], bool] | None = None, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.fp = io.BufferedReader(_DeadlineReader(self.fp.detach(), is_overdue or _IS_OVERDUE.get()))


class DeadlinePool:
    def __init__(self, url: str, connection_count: int, timeout_seconds: float) -> None:
        # Unlike the default context of urllib3, that of `ssl` accepts a certificate with only a common name.
        options = {"ssl_context": ssl.create_default_context()} if urlsplit(url).scheme == "https" else {}
        self._pool = urllib3.connection_from_url(
            url, maxsize=connection_count, timeout=timeout_seconds, retries=False, **options
        )
        self._pool.ConnectionCls = type("Connection", (self._pool.ConnectionCls,), {"response_class": DeadlineResponse})

    def close(self) -> None:
        self._pool.close()

    @contextlib.contextmanager
    def send_request(
        self, url: str, headers: dict[str, str], is_overdue: Callable[[], bool]
    ) -> Iterator[urllib3.BaseHTTPResponse]:
        """Send a GET request. Reads of the headers and the body time out once `is_overdue` returns True."""
        _IS_OVERDUE.set(is_overdue)
        parts, headers = urlsplit(url), _COMMON_HEADERS | headers
        target = (parts.path or "/") + (parts.query and f"?{parts.query}")
        try:
            response = self._pool.request("GET", target, headers=headers, redirect=False, preload_content=False)
        except Exception as error:  # The header parser raises many types for malformed input.
            raise urllib3.exceptions.HTTPError(error) from error
        with response:
            yield response


def is_temporary_status(status: int) -> bool:
    return status in (http.HTTPStatus.REQUEST_TIMEOUT, http.HTTPStatus.TOO_MANY_REQUESTS) or status >= 500


def read_retry_after(response: urllib3.BaseHTTPResponse) -> float:
    """Return the seconds that the header names, or 0 if it is absent or malformed."""
    with contextlib.suppress(urllib3.exceptions.HTTPError, OverflowError, ValueError):
        return min(urllib3.Retry().get_retry_after(response) or 0, MAX_RETRY_AFTER_SECONDS)
    return 0.0
