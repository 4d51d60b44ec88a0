"""HTTP requests with a deadline for the whole response. The timeout of urllib3 restarts with every byte."""

import contextlib
import http.client
import io
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import urllib3

_IS_OVERDUE: ContextVar[Callable[[], bool]] = ContextVar("is_overdue")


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
        self._pool = urllib3.connection_from_url(url, maxsize=connection_count, timeout=timeout_seconds, retries=False)
        self._pool.ConnectionCls = type("Connection", (self._pool.ConnectionCls,), {"response_class": DeadlineResponse})

    @contextlib.contextmanager
    def send_request(
        self, path: str, headers: dict[str, str], is_overdue: Callable[[], bool]
    ) -> Iterator[urllib3.BaseHTTPResponse]:
        """Send a GET request. Reads of the headers and the body time out once `is_overdue` returns True."""
        _IS_OVERDUE.set(is_overdue)
        try:
            response = self._pool.request("GET", path, headers=headers, redirect=False, preload_content=False)
        except Exception as error:  # The header parser raises many types for malformed input.
            raise urllib3.exceptions.HTTPError(error) from error
        with response:
            yield response
