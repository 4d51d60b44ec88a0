"""What a successor run inherits from the run that it continues."""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.genesis import Genesis, Member, Predecessor
from loom_mesh.chain.records import ExpiredAccount, Identity, hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.hashing import DIGEST_BYTES
from loom_mesh.crypto.signatures import SIGNATURE_BYTES
from loom_mesh.learning.training_config import TrainingConfig
from loom_mesh.migration import records
from loom_mesh.migration.ledger import Ledger

# The other settings of version 2 tuned its learner, and mean something else to the current one.
_KEPT_TRAINING_FIELDS = ("seed", "local_step_count", "sequences_per_step", "learning_rate_scale", "micro_batch_size")


class Inheritance(NamedTuple):
    config: RunConfig
    admission_key: bytes
    members: list[Member]  # The default founders.
    predecessor: Predecessor  # Without its `weights_root`.


def inherit_released_run(genesis: records.Genesis, ledger: Ledger) -> Inheritance:
    old = genesis.config
    mesh = {
        name: value for name, value in msgspec.structs.asdict(old.mesh).items() if name in MeshConfig.__struct_fields__
    }
    mesh["final_epoch"] = _count_remaining_epochs(old.mesh.final_epoch, ledger.epoch)
    training = TrainingConfig(**{name: getattr(old.training, name) for name in _KEPT_TRAINING_FIELDS})
    config = RunConfig(old.name, old.model, old.data, training, MeshConfig(**mesh))
    founders = (ledger.accounts[node_id] for node_id in ledger.registry if node_id not in ledger.banned)
    members = [Member(Identity(*account.identity), account.address, bytes(SIGNATURE_BYTES)) for account in founders]
    accounts = tuple(
        ExpiredAccount(hash_public_key(account.identity[0]), account.credit, node_id in ledger.banned)
        for node_id, account in enumerate(ledger.accounts)
    )
    predecessor = Predecessor(genesis.run_id, ledger.epoch, ledger.block_hash, bytes(DIGEST_BYTES), accounts)
    return Inheritance(config, genesis.admission_key, members, predecessor)


def inherit_current_run(genesis: Genesis, state: ChainState) -> Inheritance:
    """There are no default founders, since the registry has lost its quorum."""
    mesh = replace(genesis.config.mesh, final_epoch=_count_remaining_epochs(state.controls.final_epoch, state.epoch))
    accounts = list_all_accounts(state)
    predecessor = Predecessor(genesis.run_id, state.epoch, state.block_hash, bytes(DIGEST_BYTES), tuple(accounts))
    config = replace(genesis.config, mesh=mesh, initial_weights_hash=None)
    return Inheritance(config, state.authority.admission_key, [], predecessor)


def list_all_accounts(state: ChainState) -> list[ExpiredAccount]:
    accounts = [
        ExpiredAccount(hash_public_key(account.identity.public_key), state.credits[node_id], node_id in state.banned)
        for node_id, account in enumerate(state.accounts)
    ]
    return accounts + [account for bucket in state.expired_accounts.values() for account in bucket]


def _count_remaining_epochs(final_epoch: int | None, epoch: int) -> int | None:
    """The successor of a finished run has no end."""
    return final_epoch - epoch if final_epoch and final_epoch > epoch else None
