"""Deletes the deltas of old segments that are not assigned to this node, once their replicas have shown custody.

A replica counts if it has hashed a random slice, reports every epoch that this node would delete, and is not leaving.
At the deletion, the chain must also show that it still runs with the same store.
"""

import contextlib
import functools
import itertools
import random
from collections.abc import Iterable
from typing import NamedTuple

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.audit_cases import list_audit_base_epochs
from loom_mesh.chain.records import list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import Chunk, ChunkAction, ChunkKey, ChunkRequest
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import MAX_EPOCH_RANGE_COUNT, CustodyQuery
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError, Store
from loom_mesh.sync.history import replicas
from loom_mesh.sync.history.inventory import EpochSet, Inventory, build_epoch_mask, iterate_epoch_ranges
from loom_mesh.sync.streams import Stream

EMPTY_DIGEST = hash_bytes(b"")
MIN_CHALLENGE_COUNT = 6
MAX_CHALLENGE_COUNT = 24
CHALLENGES_PER_SEGMENT = 64  # Sets their rate. All nodes check the same replicas at about the same time.
MAX_UNSAMPLED_SEGMENT_COUNT = 2  # With the default settings, they cover an audit run and the tasks before it.


def find_audit_retention_start(archive: Archive, state: ChainState) -> int:
    """Return the start of the first segment whose deltas an audit can need."""
    layout = archive.layout
    base_epoch = min([state.epoch, *list_audit_base_epochs(state, archive.rules.genesis.config.mesh)])
    if not state.audits.pending:
        base_epoch = max(base_epoch, state.epoch - MAX_UNSAMPLED_SEGMENT_COUNT * layout.segment_epochs)
    return layout.find_segment_start(layout.find_oldest_needed_snapshot(base_epoch) + 1)


class _Challenge(NamedTuple):
    replica: bytes
    key: ChunkKey  # Its index is a nonce.
    expected_proof: bytes


def compute_custody_proof(store: Store, replica: bytes, key: ChunkKey) -> bytes | None:
    """Return a hash of the whole slice `key.digest`, or None if that is not stored."""
    blob = store.read_blob(key.digest)
    return None if blob is None else hash_values("custody", replica, key.index, blob)


class Custody:
    def __init__(
        self, outbox: Outbox, local: LocalState, holder: replicas.Holder, archive: Archive, inventory: Inventory
    ) -> None:
        self._inventory = inventory
        self._outbox, self._archive, self._holder = outbox, archive, holder
        self._random = random.Random(local.key.transport_secret + local.state.block_hash)
        self._start = -archive.layout.segment_epochs  # Of the segment that is being checked.
        self._state = local.state  # At the start of that check.
        self._digests: list[bytes] = []  # Its stored slices that no retained epoch shares.
        self._epochs = EpochSet()  # Those that have such a slice.
        self._provers: set[bytes] = set()
        self._reporters: set[bytes] = set()
        self._unsent: list[_Challenge] = []
        self._unanswered: set[_Challenge] = set()
        self._required_count = self._delay_ticks = 0
        self._is_preparing = False

    def handle_tick(self, state: ChainState, sources: list[bytes]) -> None:
        """`sources` are the peers to which this node can connect."""
        self._delay_ticks -= 1
        if self._delay_ticks > 0 or self._is_preparing:
            return
        holder_count = sum(self._has_kept_store(state, replica) for replica in self._provers & self._reporters)
        has_custody = holder_count >= self._required_count
        if self._digests and has_custody and not self._is_holder(state, self._start):
            job = functools.partial(self._delete_slices, self._digests, range(self._state.epoch + 1, state.epoch + 1))
            deleted = EpochSet(deltas=self._epochs.deltas)
            self._inventory.deleting |= deleted
            self._outbox.record_event("pruned", epoch=self._start + 1)
            self._outbox.submit_job(JobQueue.SNAPSHOT, job, lambda _: self._inventory.end_deletion(deleted))
        elif self._unsent:
            self._unanswered.add(challenge := self._unsent.pop())
            self._delay_ticks = self._archive.layout.segment_epochs // CHALLENGES_PER_SEGMENT
            request = ChunkRequest(challenge.key, ChunkAction.SEND)
            self._outbox.send_to_peer(Peer(challenge.replica), request, TrafficAccount.SYNC)
            query = CustodyQuery(False, *self._epochs.encode_ranges())
            self._outbox.send_to_peer(Peer(challenge.replica), query, TrafficAccount.SYNC)
            return
        self._select_next_segment(state, sources)

    def handle_proof(self, replica: bytes, proof: Chunk) -> None:
        if (challenge := _Challenge(replica, proof.key, proof.data)) in self._unanswered:
            self._unanswered.remove(challenge)
            self._provers.add(replica)

    def handle_report(self, replica: bytes, held: EpochSet) -> None:
        if self._digests and not self._epochs - held:
            self._reporters.add(replica)

    def handle_leaver(self, leaver: bytes, queried: EpochSet) -> None:
        """A leaver may count this node as a holder of `queried`, so earlier reports on those epochs are void."""
        self._reporters = set() if queried & self._epochs else self._reporters - {leaver}

    def _has_kept_store(self, state: ChainState, replica: bytes) -> bool:
        """A node that has lost its store misses heartbeats, and then registers with a new nonce."""
        node_id = state.find_node_id(replica)
        return (
            node_id is not None
            and node_id in state.registry
            and node_id == self._state.find_node_id(replica)
            and state.accounts[node_id].nonce == self._state.accounts[node_id].nonce
            and state.missed_heartbeats.get(node_id, 0) < SUSPECT_MISS_COUNT
            and replicas.is_replica(state, replicas.find_seed(state, replica), self._start)
        )

    def _is_holder(self, state: ChainState, start: int) -> bool:
        return replicas.is_delta_holder(self._archive.layout, state, self._holder.find_seed(state), start)

    def _select_next_segment(self, state: ChainState, sources: list[bytes]) -> None:
        layout, self._digests, self._unsent = self._archive.layout, [], []
        self._unanswered, self._provers, self._reporters = set(), set(), set()
        if end_epoch := min(layout.find_retention_start(state.epoch), find_audit_retention_start(self._archive, state)):
            start = self._start = (self._start + layout.segment_epochs) % end_epoch
            if not self._is_holder(state, start):
                self._is_preparing, self._state = True, state
                job = functools.partial(self._create_challenges, state, sources, start, end_epoch)
                self._outbox.submit_job(JobQueue.SNAPSHOT, job, self._start_check)

    def _create_challenges(
        self, state: ChainState, sources: list[bytes], start: int, end_epoch: int
    ) -> tuple[list[bytes], EpochSet, list[_Challenge]]:
        """Return stored slices of the segment after `start`, their epochs, and challenges for some of its replicas.

        Every node retains the epochs after `end_epoch`.
        """
        archive, challenges = self._archive, []
        entries = filter(None, map(archive.find_entry, range(start + 1, start + 1 + archive.layout.segment_epochs)))
        parts = {entry.block.epoch: list_part_digests(entry.manifest) for entry in entries}
        stored = {epoch: list(filter(archive.store.has_blob, items)) for epoch, items in parts.items()}
        mask = sum(1 << epoch for epoch in parts if stored[epoch] or not parts[epoch])
        ranges = list(itertools.islice(iterate_epoch_ranges(mask), MAX_EPOCH_RANGE_COUNT))  # One query names them.
        mask = sum(map(build_epoch_mask, ranges))
        digests = [item for epoch in itertools.chain(*ranges) for item in stored[epoch] if item != EMPTY_DIGEST]
        segments = archive.layout.list_segments(state.epoch) if digests else []
        retained = (item for item in segments if item.start > end_epoch or self._is_holder(state, item.start - 1))
        digests = self._exclude_shared_slices(digests, itertools.chain.from_iterable(retained))
        peers = [
            key for key in sources if digests and replicas.is_replica(state, replicas.find_seed(state, key), start)
        ]
        for replica in self._random.sample(peers, min(MAX_CHALLENGE_COUNT, len(peers))):
            key = ChunkKey(Stream.CUSTODY, self._random.getrandbits(31), self._random.choice(digests))
            if proof := compute_custody_proof(archive.store, replica, key):
                challenges.append(_Challenge(replica, key, proof))
        return digests, EpochSet(mask, mask), challenges

    def _start_check(self, check: tuple[list[bytes], EpochSet, list[_Challenge]]) -> None:
        self._is_preparing, (self._digests, self._epochs, self._unsent) = False, check
        self._required_count = compute_quorum(max(MIN_CHALLENGE_COUNT, len(self._unsent)))

    def _exclude_shared_slices(self, digests: list[bytes], retained_epochs: Iterable[int]) -> list[bytes]:
        """The store keeps one copy of equal slices."""
        unshared = dict.fromkeys(digests)
        for entry in filter(None, map(self._archive.find_entry, retained_epochs)):
            for digest in list_part_digests(entry.manifest):
                unshared.pop(digest, None)
        return list(unshared)

    def _delete_slices(self, digests: list[bytes], new_epochs: range) -> None:
        with contextlib.suppress(StorageError):  # The next pass repeats it.
            self._archive.store.delete_blobs(self._exclude_shared_slices(digests, new_epochs))
