"""Bounded reads of byte ranges from a directory or an untrusted HTTP mirror. Callers verify the content."""

import os
import re
import time
from pathlib import Path
from typing import NamedTuple, Protocol

HTTP_CONNECTION_COUNT = 16
HTTP_TIMEOUT_SECONDS = 20.0
HTTP_RETRY_DELAYS_SECONDS = (0.2, 1.0, 3.0)
MIN_HTTP_BYTES_PER_SECOND = 10_000


class FileRange(NamedTuple):
    content: bytes  # Shorter than requested at the end of the file.
    file_size: int


class FileStore(Protocol):
    location: str

    def read_range(self, file_name: str, offset: int, length: int) -> FileRange: ...


def is_url(location: str) -> bool:
    return location.lower().startswith(("http://", "https://"))


def open_file_store(location: str) -> FileStore:
    return HttpStore(location) if is_url(location) else DirectoryStore(location)


class DirectoryStore:
    def __init__(self, location: str) -> None:
        self.location = location

    def read_range(self, file_name: str, offset: int, length: int) -> FileRange:
        with Path(self.location, file_name).open("rb") as file:
            file_size = file.seek(0, os.SEEK_END)
            file.seek(offset)
            return FileRange(file.read(min(length, file_size)), file_size)


class HttpStore:
    """Redirects are not followed, because they would let a mirror send requests into a volunteer's network."""

    def __init__(self, location: str) -> None:
        import urllib3  # Deferred: nodes without a mirror save its import time and memory.

        self.location = location.rstrip("/")
        self._pool = urllib3.PoolManager(maxsize=HTTP_CONNECTION_COUNT, timeout=HTTP_TIMEOUT_SECONDS, retries=False)
        self._transient_errors = (urllib3.exceptions.HTTPError, ConnectionError, TimeoutError)

    def read_range(self, file_name: str, offset: int, length: int) -> FileRange:
        url = f"{self.location}/{file_name}"
        for delay_seconds in (0.0, *HTTP_RETRY_DELAYS_SECONDS):
            time.sleep(delay_seconds)
            try:
                return self._request_range(url, offset, length)
            except self._transient_errors as error:
                last_error = error
        raise ConnectionError(f"cannot read {url}: {last_error}") from last_error

    def _request_range(self, url: str, offset: int, length: int) -> FileRange:
        headers = {"Range": f"bytes={offset}-{offset + length - 1}"}
        deadline = time.monotonic() + HTTP_TIMEOUT_SECONDS
        with self._pool.request("GET", url, headers=headers, redirect=False, preload_content=False) as response:
            if response.status == 429 or response.status >= 500:
                raise ConnectionError(f"HTTP status {response.status}")
            if redirect_url := response.get_redirect_location():
                raise OSError(f"{url} redirects to {redirect_url[:200]!r}; use the mirror's final URL as the location")
            if response.status == 200:
                raise OSError(f"{url} ignored the Range header; the mirror must support range requests")
            size_match = re.fullmatch(r"bytes \S+/([0-9]{1,18})", response.headers.get("Content-Range", ""))
            if response.status not in (206, 416) or not size_match:
                raise OSError(f"{url} returned HTTP status {response.status}; expected 206 with a Content-Range")
            content = bytearray()
            while response.status == 206 and (chunk := response.read1(length - len(content), decode_content=False)):
                content += chunk
                if time.monotonic() > deadline + len(content) / MIN_HTTP_BYTES_PER_SECOND:
                    raise TimeoutError(f"the mirror sends fewer than {MIN_HTTP_BYTES_PER_SECOND} bytes per second")
            return FileRange(bytes(content), int(size_match[1]))
