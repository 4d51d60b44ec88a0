"""Writes to the store off the event loop. Writes that arrive during a sync share the next transaction."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

import msgspec

from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.storage.interface import StorageError

RETRY_INTERVAL_SECONDS = 1.0


@dataclass
class _Batch:
    records: dict[str, bytes] = field(default_factory=dict)
    blobs: dict[bytes, None] = field(default_factory=dict)
    callbacks: list[Callable[[], object]] = field(default_factory=list)


class StoreWriter:
    """Writes are synced in order. A failed one is retried until it succeeds, and delays all later callbacks."""

    def __init__(self, environment: Environment, on_error: Callable[[StorageError], None]) -> None:
        self._environment, self._on_error = environment, on_error
        self._syncing: _Batch | None = None
        self._queued: _Batch | None = None
        self._deferred_values: dict[str, object] = {}
        self.is_failing = False  # The latest attempt has failed.

    def write_values(
        self, values: Mapping[str, object], blobs: Iterable[bytes] = (), on_synced: Callable[[], object] | None = None
    ) -> None:
        if on_synced and not (values or blobs):
            self.call_when_synced(on_synced)
            return
        batch = self._queued = self._queued or _Batch()
        values, self._deferred_values = {**self._deferred_values, **values}, {}
        batch.records.update((key, msgspec.msgpack.encode(value)) for key, value in values.items())
        batch.blobs.update(dict.fromkeys(blobs))
        batch.callbacks += [on_synced] if on_synced else []
        self._start_next_batch()

    def defer_values(self, values: Mapping[str, object]) -> None:
        """Add `values` to the next write, so that they cost no sync of their own."""
        self._deferred_values.update(values)

    def call_when_synced(self, callback: Callable[[], object]) -> None:
        """Call `callback` once all earlier writes are on disk, which may be at once."""
        if batch := self._queued or self._syncing:
            batch.callbacks.append(callback)
        else:
            callback()

    def _start_next_batch(self) -> None:
        if self._queued and not self._syncing:
            self._syncing, self._queued = self._queued, None
            self._submit_batch(self._syncing)

    def _submit_batch(self, batch: _Batch) -> None:
        def write_batch() -> StorageError | None:
            try:
                self._environment.store.write_batch(batch.records, batch.blobs)
            except StorageError as error:
                return error
            return None

        self._environment.jobs.submit_job(JobQueue.STORAGE, write_batch, lambda error: self._end_batch(batch, error))

    def _end_batch(self, batch: _Batch, error: StorageError | None) -> None:
        self.is_failing = error is not None
        if error:
            self._on_error(error)
            self._environment.clock.call_later(RETRY_INTERVAL_SECONDS, lambda: self._submit_batch(batch))
            return
        for callback in batch.callbacks:  # A callback may append to this list.
            callback()
        self._syncing = None
        self._start_next_batch()
