"""Connects the chain's records to the learner: tasks, commitments, deltas and the hash of the weights."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.records import Commitment, Manifest
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.blob_tree import build_index_blobs
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.keys import derive_update_key
from loom_mesh.learning.interface import Checkpoint, Learner, Task, Update, WeightedSlice


class Tip(NamedTuple):
    """The chain state and the weights of one finalized epoch."""

    state: ChainState
    checkpoint: Checkpoint


def create_task(base: ChainState, epoch: int, group: int, is_cancelled: Callable[[], bool] = lambda: False) -> Task:
    assignment = base.get_assignment(epoch)
    return Task(epoch, group, assignment.derive_batch_seed(group), assignment.settings, is_cancelled)


def create_commitment(update: Update) -> Commitment:
    sketch_hash = hash_values("sketch", [hash_bytes(payload) for payload in update.slices])
    return Commitment(derive_update_key(update.change_hash), sketch_hash)


def apply_manifest(learner: Learner, parent: Tip, manifest: Manifest, payloads: Mapping[bytes, bytes]) -> Checkpoint:
    slices = [
        WeightedSlice(b"".join(map(payloads.__getitem__, entry.digests)), decode_mask(entry.contributors).bit_count())
        if entry
        else None
        for entry in manifest
    ]
    settings = parent.state.assignments[0].settings
    delta = [[item] if item else [] for item in slices] if settings.delta_slice_bytes else [list(filter(None, slices))]
    return learner.apply_delta(parent.checkpoint, settings, delta)


def compute_weights_root(learner: Learner, checkpoint: Checkpoint, chunk_bytes: int) -> bytes:
    return hash_bytes(build_index_blobs(learner.serialize_checkpoint(checkpoint), chunk_bytes)[-1])
