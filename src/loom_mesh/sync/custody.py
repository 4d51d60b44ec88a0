"""Deletes the deltas of old segments that are not assigned to this node, once their replicas have shown custody."""

import contextlib
import functools
import random

from loom_mesh.chain.records import list_part_digests
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.downloads import Channel
from loom_mesh.sync.replicas import rank_replicas

MIN_CHALLENGE_COUNT = 8
MAX_FAILED_SHARE = 0.25
CHALLENGE_TIMEOUT_TICKS = 4


class Custody:
    def __init__(self, outbox: Outbox, local: LocalState, archive: Archive, channel: Channel) -> None:
        self._outbox, self._archive, self._channel = outbox, archive, channel
        self._random = random.Random(local.key.transport_secret + local.state.block_hash)
        self._next_start = 0  # Of the next segment to check.
        self._digests: list[bytes] = []  # The stored slices of the segment that is being checked.
        self._replicas: list[bytes] = []  # Those that have not answered yet. The last one has a challenge.
        self._tolerated_count = self._tick_count = 0
        self._is_listing = False

    def handle_tick(self, local: LocalState, sources: list[bytes]) -> None:
        """`sources` are the peers to which this node can connect."""
        layout, state = self._archive.layout, local.state
        self._tick_count += 1
        if self._replicas and self._tick_count > CHALLENGE_TIMEOUT_TICKS:
            self._tolerated_count -= 1
            self._end_challenge()
        if self._replicas or self._is_listing or not (end_epoch := layout.find_last_prunable_epoch(state)):
            return
        start = self._next_start % end_epoch
        self._next_start = start + layout.segment_epochs
        node_ids = rank_replicas(state, start)[: layout.count_delta_replicas(len(state.registry), state.epoch)]
        replicas = sorted({state.accounts[node_id].identity.transport_key for node_id in node_ids} & set(sources))
        if local.node_id not in node_ids and len(replicas) >= min(MIN_CHALLENGE_COUNT, len(node_ids)):
            self._is_listing = True
            on_listed = functools.partial(self._start_check, replicas)
            self._outbox.submit_job(JobQueue.SNAPSHOT, lambda: self._list_stored_slices(start), on_listed)

    def _list_stored_slices(self, start: int) -> list[bytes]:
        archive = self._archive
        entries = filter(None, map(archive.find_entry, range(start + 1, start + 1 + archive.layout.segment_epochs)))
        digests = (digest for entry in entries for digest in list_part_digests(entry.manifest))
        return list(filter(archive.store.has_blob, digests))

    def _start_check(self, replicas: list[bytes], digests: list[bytes]) -> None:
        self._is_listing, self._digests = False, digests
        if digests:
            self._replicas, self._tolerated_count = replicas, int(MAX_FAILED_SHARE * len(replicas))
            self._send_challenge()

    def _send_challenge(self) -> None:
        self._tick_count, digest = 0, self._random.choice(self._digests)
        self._channel.set_sources(self._replicas[-1:])
        # The index makes the key unique, so that a late reply does not count for the next replica.
        self._channel.fetch_blob(len(self._replicas), digest, self._archive.layout.part_bytes, self._end_challenge)

    def _end_challenge(self, blob: bytes = b"") -> None:
        self._channel.cancel_fetches()
        self._replicas.pop()
        if self._tolerated_count < 0:
            self._replicas.clear()
        elif self._replicas:
            self._send_challenge()
        else:
            self._outbox.submit_job(
                JobQueue.SNAPSHOT, functools.partial(self._delete_slices, self._digests), lambda _: None
            )

    def _delete_slices(self, digests: list[bytes]) -> None:
        with contextlib.suppress(StorageError):  # The next pass repeats it.
            self._archive.store.delete_blobs(digests)
