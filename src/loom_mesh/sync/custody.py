"""Deletes the deltas of old segments that are not assigned to this node, once their replicas have shown custody."""

import contextlib
import functools
import random
from typing import NamedTuple

from loom_mesh.chain.records import list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import Chunk, ChunkAction, ChunkKey, ChunkRequest
from loom_mesh.network.interface import Peer
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.replicas import is_replica
from loom_mesh.sync.streams import Stream

MIN_CHALLENGE_COUNT = 6
MAX_CHALLENGE_COUNT = 24
CHALLENGES_PER_SEGMENT = 64  # Sets their rate. All nodes check the same replicas at about the same time.


class _Challenge(NamedTuple):
    replica: bytes
    key: ChunkKey  # Its index is a nonce.
    expected_proof: bytes


def compute_custody_proof(archive: Archive, replica: bytes, key: ChunkKey) -> bytes | None:
    """Return a hash of the whole slice `key.digest`, or None if that is not stored."""
    blob = archive.store.read_blob(key.digest)
    return None if blob is None else hash_values("custody", replica, key.index, blob)


class Custody:
    def __init__(self, outbox: Outbox, local: LocalState, archive: Archive) -> None:
        self._outbox, self._archive, self._transport_key = outbox, archive, local.key.transport_key
        self._random = random.Random(local.key.transport_secret + local.state.block_hash)
        self._start = -archive.layout.segment_epochs  # Of the segment that is being checked.
        self._digests: list[bytes] = []  # Its stored slices.
        self._unsent: list[_Challenge] = []
        self._unanswered: set[_Challenge] = set()
        self._missing_proof_count = self._delay_ticks = 0
        self._is_preparing = False

    def handle_tick(self, state: ChainState, sources: list[bytes]) -> None:
        """`sources` are the peers to which this node can connect."""
        self._delay_ticks -= 1
        if self._delay_ticks > 0 or self._is_preparing:
            return
        if self._digests and self._missing_proof_count <= 0 and not is_replica(state, self._transport_key, self._start):
            job = functools.partial(self._delete_slices, self._digests)
            self._outbox.submit_job(JobQueue.SNAPSHOT, job, lambda _: None)
            self._outbox.record_event("pruned", epoch=self._start + 1)
        elif self._unsent:
            self._unanswered.add(challenge := self._unsent.pop())
            self._delay_ticks = self._archive.layout.segment_epochs // CHALLENGES_PER_SEGMENT
            request = ChunkRequest(challenge.key, ChunkAction.SEND)
            self._outbox.send_to_peer(Peer(challenge.replica), request, TrafficAccount.SYNC)
            return
        self._select_next_segment(state, sources)

    def handle_proof(self, replica: bytes, proof: Chunk) -> None:
        if (challenge := _Challenge(replica, proof.key, proof.data)) in self._unanswered:
            self._unanswered.remove(challenge)
            self._missing_proof_count -= 1

    def _select_next_segment(self, state: ChainState, sources: list[bytes]) -> None:
        layout, self._digests, self._unsent = self._archive.layout, [], []
        self._unanswered.clear()
        if end_epoch := layout.find_retention_start(state.epoch):
            start = self._start = (self._start + layout.segment_epochs) % end_epoch
            if not is_replica(state, self._transport_key, start):
                self._is_preparing = True
                job = functools.partial(self._create_challenges, state, sources, start)
                self._outbox.submit_job(JobQueue.SNAPSHOT, job, self._start_check)

    def _create_challenges(
        self, state: ChainState, sources: list[bytes], start: int
    ) -> tuple[list[bytes], list[_Challenge]]:
        """Return the stored slices of the segment after `start`, and challenges for a sample of its replicas."""
        archive, challenges = self._archive, []
        entries = filter(None, map(archive.find_entry, range(start + 1, start + 1 + archive.layout.segment_epochs)))
        digests = [digest for entry in entries for digest in list_part_digests(entry.manifest)]
        digests = list(filter(archive.store.has_blob, digests))
        replicas = [source for source in sources if digests and is_replica(state, source, start)]
        for replica in self._random.sample(replicas, min(MAX_CHALLENGE_COUNT, len(replicas))):
            key = ChunkKey(Stream.CUSTODY, self._random.getrandbits(31), self._random.choice(digests))
            if proof := compute_custody_proof(archive, replica, key):
                challenges.append(_Challenge(replica, key, proof))
        return digests, challenges

    def _start_check(self, check: tuple[list[bytes], list[_Challenge]]) -> None:
        self._is_preparing, (self._digests, self._unsent) = False, check
        self._missing_proof_count = compute_quorum(max(MIN_CHALLENGE_COUNT, len(self._unsent)))

    def _delete_slices(self, digests: list[bytes]) -> None:
        with contextlib.suppress(StorageError):  # The next pass repeats it.
            self._archive.store.delete_blobs(digests)
