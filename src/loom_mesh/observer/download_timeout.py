"""Limits the time of one source's download, since a response cannot be verified before its end."""

import contextlib
from collections.abc import Iterator

from loom_mesh.api.http_client import DeadlineError, limit_request_time
from loom_mesh.observer.sources import Source


class DownloadTimeout:
    """It doubles once a source that has exceeded it has another turn, so the slowest honest source gets enough time."""

    def __init__(self, source_count: int) -> None:
        self._has_alternatives = source_count > 1
        self._factor, self._slow_sources = 1, set[Source]()

    @contextlib.contextmanager
    def limit_download(self, source: Source, min_seconds: float) -> Iterator[None]:
        if source in self._slow_sources:
            self._factor, self._slow_sources = 2 * self._factor, set()
        try:
            with limit_request_time(self._factor * min_seconds) if self._has_alternatives else contextlib.nullcontext():
                yield
        except DeadlineError:
            self._slow_sources.add(source)
            raise

    def record_progress(self) -> None:
        self._factor, self._slow_sources = 1, set()
