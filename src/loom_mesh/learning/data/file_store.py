"""Bounded, verified reads of byte ranges from directories and untrusted HTTP mirrors."""

import functools
import logging
import math
import os
import random
import re
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar
from urllib.parse import quote

from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.learning.data.urls import (
    create_authorization_headers,
    is_url,
    join_url,
    redact_text,
    redact_url,
    remove_credentials,
)

logger = logging.getLogger(__name__)

HTTP_CONNECTION_COUNT = 16
HTTP_TIMEOUT_SECONDS = 20.0
MIN_HTTP_BYTES_PER_SECOND = 10_000
MIN_BACKOFF_SECONDS = 0.25
MAX_BACKOFF_SECONDS = 30.0
MAX_DEMOTION_SECONDS = 600.0
SLOW_READ_SECONDS = 0.5  # While a mirror's reads average longer, the other mirrors get their turn.
READ_SAMPLE_WEIGHT = 1 / 8
RETRY_TIMEOUT_SECONDS = 3.0  # A read starts no further attempt after this time.

Result = TypeVar("Result")


class FileRange(NamedTuple):
    content: bytes  # Shorter than requested at the end of the file.
    file_size: int


class DirectoryStore:
    def __init__(self, location: str) -> None:
        self.location = location

    def read_range(self, file_name: str, offset: int, length: int) -> FileRange:
        with Path(self.location, file_name).open("rb") as file:
            file_size = file.seek(0, os.SEEK_END)
            file.seek(offset)
            return FileRange(file.read(min(length, file_size)), file_size)


class _Server:
    """Holds a `Retry-After` for all stores of one URL: the task, the evaluation and the weights may each open one."""

    def __init__(self) -> None:
        self._retry_time, self._message = -math.inf, ""

    def postpone_requests(self, seconds: float, message: str) -> None:
        self._message, self._retry_time = message, max(self._retry_time, time.monotonic() + seconds)

    def check_availability(self) -> None:
        if (seconds := self._retry_time - time.monotonic()) > 0:
            raise DataUnavailableError(self._message, seconds, is_temporary=True)


_SERVERS = weakref.WeakValueDictionary[str, _Server]()  # By URL, without credentials.


class HttpStore:
    """Redirects are not followed, because they would let a mirror send requests into a volunteer's network."""

    def __init__(self, url: str) -> None:
        import urllib3  # Deferred: nodes without a mirror save its import time and memory.

        from loom_mesh.learning.data.http_deadline import DeadlinePool

        self.location, self._headers = redact_url(url).rstrip("/"), create_authorization_headers(url)
        self._url, self._http_error = remove_credentials(url), urllib3.exceptions.HTTPError
        self._pool = DeadlinePool(self._url, HTTP_CONNECTION_COUNT, HTTP_TIMEOUT_SECONDS)
        self._server = _SERVERS.setdefault(join_url(self._url, "/"), _Server())

    def read_range(self, file_name: str, offset: int, length: int) -> FileRange:
        self._server.check_availability()
        try:
            return self._request_range(quote(file_name), offset, length)
        except (self._http_error, TimeoutError) as error:
            message = f"cannot read {self.location}/{file_name}: {redact_text(str(error))}"
            raise DataUnavailableError(message, is_temporary=True) from error

    def _request_range(self, path: str, offset: int, length: int) -> FileRange:
        from loom_mesh.learning.data.http_deadline import is_temporary_status, read_retry_after

        url, headers = f"{self.location}/{path}", self._headers | {"Range": f"bytes={offset}-{offset + length - 1}"}
        deadline, content = time.monotonic() + HTTP_TIMEOUT_SECONDS, bytearray()

        def is_overdue() -> bool:
            return time.monotonic() > deadline + len(content) / MIN_HTTP_BYTES_PER_SECOND

        with self._pool.send_request(join_url(self._url, f"/{path}"), headers, is_overdue) as response:
            if redirect_url := response.get_redirect_location():
                target = redact_url(redirect_url).partition("?")[0][:200]
                raise OSError(f"{url} redirects to {target!r}; use the mirror's final URL as the location")
            size_match = re.fullmatch(r"bytes \S+/([0-9]{1,18})", response.headers.get("Content-Range", ""))
            file_size = int(size_match[1]) if size_match else None
            if response.status == 200:  # HTTP allows it for a range that covers the file.
                file_size = response.length_remaining
                if offset or not 0 < (file_size or 0) <= length:
                    raise OSError(f"{url} ignored the Range header; the mirror must support range requests")
            if response.status not in (200, 206, 416) or file_size is None:
                message = f"{url} returned HTTP status {response.status}; expected 206 with a Content-Range"
                if retry_after_seconds := read_retry_after(response):
                    self._server.postpone_requests(retry_after_seconds, message)
                raise DataUnavailableError(message, retry_after_seconds, is_temporary_status(response.status))
            while response.status != 416 and (chunk := response.read1(length - len(content), decode_content=False)):
                content += chunk
            return FileRange(bytes(content), file_size)


FileStore = DirectoryStore | HttpStore


def _compute_demotion_end(start_time: float, end_time: float) -> float:
    """A mirror that is slow or times out may take only a tenth of the time that the next one could use."""
    return end_time + min(9 * (end_time - start_time), MAX_DEMOTION_SECONDS)


class _Backoff:
    """Exponential backoff with jitter for one mirror. Concurrent requests that fail together count once."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.demotion_end_time = -math.inf  # Until then, the other mirrors are tried first.
        self.slow_end_time = -math.inf  # The same after a slow read that succeeded.
        self.failure_time = -math.inf  # Of the latest read, if it failed.
        self._delay_seconds, self._retry_time, self._message = 0.0, -math.inf, ""
        self._is_temporary = False
        self._mean_read_seconds, self._sample_time = 0.0, -math.inf

    def attempt_read(self, read_data: Callable[[], Result]) -> Result:
        start_time = time.monotonic()
        if start_time >= self._retry_time:
            try:
                result = read_data()
            except (OSError, DataError) as error:
                self._record_failure(error, start_time)
            else:
                self._delay_seconds, self.failure_time = 0.0, -math.inf
                self._record_duration(start_time)
                return result
        raise DataUnavailableError(self._message, max(0.0, self._retry_time - time.monotonic()), self._is_temporary)

    def _record_duration(self, start_time: float) -> None:
        """Reads that overlap count once."""
        with self._lock:
            end_time = time.monotonic()
            if start_time >= self._sample_time:
                self._mean_read_seconds += READ_SAMPLE_WEIGHT * (end_time - start_time - self._mean_read_seconds)
                self._sample_time = end_time
            if min(self._mean_read_seconds, end_time - start_time) > SLOW_READ_SECONDS:
                self.slow_end_time = max(self.slow_end_time, _compute_demotion_end(start_time, end_time))

    def _record_failure(self, error: Exception, start_time: float) -> None:
        with self._lock:
            if start_time >= self._retry_time:
                self._delay_seconds = min(max(2 * self._delay_seconds, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)
            end_time, self._message = time.monotonic(), str(error)
            self._is_temporary = getattr(error, "is_temporary", False)
            requested_seconds = error.retry_after_seconds if isinstance(error, DataUnavailableError) else 0.0
            delay_seconds = max(self._delay_seconds * random.uniform(0.5, 1), requested_seconds)
            self.demotion_end_time, self.failure_time = _compute_demotion_end(start_time, end_time), end_time
            self._retry_time = max(self._retry_time, end_time + delay_seconds)


class ReplicatedStore:
    """Copies of one directory tree, in order of preference. Threads may share it."""

    def __init__(self, locations: Sequence[str]) -> None:
        self._stores: list[FileStore] = [
            HttpStore(item) if is_url(item) else DirectoryStore(item) for item in locations
        ]
        self._backoffs = {store: _Backoff() for store in self._stores if is_url(store.location)}
        self.location = self._stores[0].location
        self.outage_timeout_seconds = 0.0  # A read retries temporary failures for this much longer.

    def read_verified(self, read_data: Callable[[FileStore], Result]) -> Result:
        """Return the first result of `read_data` that passes its checks, or raise DataUnavailableError."""
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            errors = []
            for store in self._sort_stores():
                try:
                    backoff = self._backoffs.get(store)
                    return backoff.attempt_read(functools.partial(read_data, store)) if backoff else read_data(store)
                except (OSError, DataError) as error:
                    errors.append(error)
            failure = combine_errors(errors)
            if time.monotonic() + failure.retry_after_seconds > deadline:
                end_time = deadline + self.outage_timeout_seconds
                if not failure.is_temporary or time.monotonic() + failure.retry_after_seconds > end_time:
                    raise failure
                logger.warning("%r; retrying for up to %.0f s", str(failure), end_time - time.monotonic())
            time.sleep(failure.retry_after_seconds)

    def _sort_stores(self) -> list[FileStore]:
        """A slow mirror precedes one that has failed within `MAX_DEMOTION_SECONDS`, which may time out again."""
        now = time.monotonic()
        has_slow_mirror = any(now < item.slow_end_time for item in self._backoffs.values())
        failure_seconds = MAX_DEMOTION_SECONDS if has_slow_mirror else 0
        ranks = {
            store: (now < item.demotion_end_time, max(now, item.slow_end_time, item.failure_time + failure_seconds))
            for store, item in self._backoffs.items()
        }
        return sorted(self._stores, key=lambda store: ranks.get(store, (False, now)))


def combine_errors(errors: Sequence[Exception]) -> DataUnavailableError:
    """Return the error of a read that failed at every location."""
    mirror_errors = [error for error in errors if isinstance(error, DataUnavailableError)]
    return DataUnavailableError(
        "; ".join(map(str, errors)),
        min((error.retry_after_seconds for error in mirror_errors), default=MAX_BACKOFF_SECONDS),
        any(error.is_temporary for error in mirror_errors),
    )
