"""What the sources of all genesis versions with state roots share."""

import functools
from collections.abc import Callable
from typing import Any, Generic, TypeVar

import msgspec

from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.chain.genesis import Predecessor
from loom_mesh.chain.records import Authority
from loom_mesh.chain.steering import rotate_keys
from loom_mesh.crypto.blob_tree import read_chunks
from loom_mesh.learning.checkpoint import resize_forecasts
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.stored_runs.genesis_4.reader import Genesis4Reader
from loom_mesh.stored_runs.genesis_5.reader import Genesis5Reader
from loom_mesh.stored_runs.interface import ProgressTracker, ReplayOptions

Value = TypeVar("Value")
Reader = TypeVar("Reader", bound=Genesis4Reader | Genesis5Reader | LiveReader)


def convert_record(frozen: Any, live_type: type[Value]) -> Value:
    """The live type must decode the frozen type's encoding."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(frozen), type=live_type)


def convert_authority(frozen: Any, first_admission_key: bytes) -> Authority:
    """A frozen state lists no retired keys. Only the genesis has one that every node knows, whatever it has pruned."""
    first = Authority(first_admission_key, (first_admission_key,), 1)
    return rotate_keys(first, convert_record(frozen, Authority))


class ArchiveSource(Generic[Reader]):
    """The learners of these versions have the same tensors."""

    def __init__(self, reader: Reader, load_verified_tip: Callable[..., Any]) -> None:
        """The source of `reader` is a store, and `load_verified_tip` is the function of its version."""
        self._reader, self._load_verified_tip = reader, load_verified_tip
        self._archive: Any = reader.archive

    def load_checkpoint(
        self,
        predecessor: Predecessor,
        learner: SketchLearner,
        options: ReplayOptions,
        track_progress: ProgressTracker,
        may_restore: bool,
    ) -> Checkpoint:
        archive, old_learner, adoption = self._archive, self._reader.bind_learner(options)(), predecessor.adoption
        epoch = adoption.source_epoch if adoption else predecessor.epoch
        if adoption and epoch in archive.store.list_snapshots():  # Its ledger entry may not be stored.
            chunks = read_chunks(adoption.weights_root, functools.partial(archive.read_blob, epoch))
            checkpoint = old_learner.deserialize_checkpoint(chunks)
        else:
            checkpoint = self._load_verified_tip(archive, old_learner, epoch, track_progress, may_restore).checkpoint
        return Checkpoint(0, resize_forecasts(Checkpoint(0, checkpoint.tensors), learner.pipeline_depth))

    def find_weights_epoch(self, options: ReplayOptions) -> int:
        return int(self._archive.read_latest_tip(self._reader.bind_learner(options)()).state.epoch)
