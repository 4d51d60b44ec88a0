"""The inheritance of a run of genesis version 2, whose learner has another optimizer state."""

import logging

import msgspec
import numpy as np
from msgspec.structs import replace

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.genesis import Member, Predecessor, create_default_inheritance
from loom_mesh.chain.records import ExpiredAccount, Identity, hash_public_key
from loom_mesh.crypto.hashing import DIGEST_BYTES
from loom_mesh.crypto.signatures import SIGNATURE_BYTES
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.training_config import TrainingConfig
from loom_mesh.learning.weights import MAX_WEIGHT
from loom_mesh.migration.interface import Inheritance
from loom_mesh.stored_runs.genesis_2.reader import Genesis2Reader
from loom_mesh.stored_runs.interface import ProgressTracker, ReplayOptions

logger = logging.getLogger(__name__)

# The other settings of version 2 tuned its learner, and mean something else to the current one.
_KEPT_TRAINING_FIELDS = ("seed", "local_step_count", "sequences_per_step", "learning_rate_scale", "micro_batch_size")


class Genesis2Source:
    def __init__(self, reader: Genesis2Reader) -> None:
        self._reader = reader

    def derive_inheritance(self, epoch: int) -> Inheritance:
        genesis, header, ledger = self._reader.genesis, self._reader.header, self._reader.run.load_ledger(epoch)
        old = genesis.config
        settings = msgspec.structs.asdict(old.mesh).items()
        mesh = MeshConfig(**{name: value for name, value in settings if name in MeshConfig.__struct_fields__})
        training = TrainingConfig(**{name: getattr(old.training, name) for name in _KEPT_TRAINING_FIELDS})
        config = RunConfig(old.name, header.model, header.data, training, mesh)
        registry = (ledger.accounts[node_id] for node_id in ledger.registry if node_id not in ledger.banned)
        members = tuple(Member(Identity(*item.identity), item.address, bytes(SIGNATURE_BYTES)) for item in registry)
        accounts = tuple(
            ExpiredAccount(hash_public_key(account.identity[0]), account.credit, node_id in ledger.banned)
            for node_id, account in enumerate(ledger.accounts)
        )
        state = replace(
            create_default_inheritance(config, genesis.admission_key),
            trained_epoch_count=epoch,
            is_finished=0 < (old.mesh.final_epoch or 0) <= epoch,
        )
        predecessor = Predecessor(genesis.run_id, epoch, ledger.block_hash, bytes(DIGEST_BYTES), accounts, state)
        return Inheritance(config, members, predecessor, genesis.plan.node_count)

    def load_checkpoint(
        self,
        predecessor: Predecessor,
        learner: SketchLearner,
        options: ReplayOptions,
        track_progress: ProgressTracker,
        may_restore: bool,
    ) -> Checkpoint:
        weights = self._reader.load_weights(predecessor.epoch, options, track_progress).weights
        if count := sum(int(np.count_nonzero(~(np.abs(item) <= MAX_WEIGHT))) for item in weights.values()):
            logger.warning("the old run has diverged: %d weights are limited to MAX_WEIGHT=%s", count, MAX_WEIGHT)
            weights = {name: np.nan_to_num(item).clip(-MAX_WEIGHT, MAX_WEIGHT) for name, item in weights.items()}
        return learner.create_checkpoint(weights, 0)

    def find_weights_epoch(self, options: ReplayOptions) -> int:
        """A node of this version stored each entry together with its delta."""
        return self._reader.read_latest_epoch()
