"""Reads a chain from an untrusted source, checking certificates and weights roots. Nothing is replayed here."""

import contextlib
from collections.abc import Iterator
from typing import Protocol

from loom_mesh.errors import ChainError
from loom_mesh.stored_runs.genesis_5.audit.delta_restorer import DeltaRestorer
from loom_mesh.stored_runs.genesis_5.audit.light_client import LedgerSource, LightClient
from loom_mesh.stored_runs.genesis_5.chain.checkpoints import Tip, adopt_weights, apply_manifest, skip_replaced_weights
from loom_mesh.stored_runs.genesis_5.chain.records import AdoptWeights, LateProof, LedgerEntry, list_part_digests
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState
from loom_mesh.stored_runs.genesis_5.learning.interface import Checkpoint, Learner
from loom_mesh.stored_runs.genesis_5.storage.archive import Archive
from loom_mesh.stored_runs.interface import ProgressTracker


class ChainSource(LedgerSource, Protocol):
    """An `Archive` or a `RemoteArchive`."""

    def read_latest_epoch(self) -> int: ...

    def read_late_proofs(self) -> list[LateProof]: ...

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        """Return the bytes that hash to `digest`."""

    def read_nearest_snapshot(self, learner: Learner, epoch: int) -> Tip:
        """Return the initial tip, or an unverified one up to `epoch`."""


def iterate_ledger(
    source: ChainSource, last_epoch: int, start_state: ChainState | None = None
) -> Iterator[tuple[LedgerEntry, ChainState]]:
    """Yield each certified entry after `start_state`, by default the genesis, with the state that it produces."""
    state = start_state or source.rules.create_initial_state()
    while state.epoch < last_epoch:
        entry = source.read_entry(state.epoch + 1)
        source.rules.verify_entry(state, entry)
        state = source.rules.apply_entry(state, entry)
        yield entry, state


def load_verified_state(source: ChainSource, epoch: int) -> ChainState:
    return LightClient(source).read_state(epoch)


def iterate_checkpoints(
    source: ChainSource,
    learner: Learner,
    tip: Tip,
    last_epoch: int,
    restorer: DeltaRestorer | None = None,
    adopted: Tip | None = None,
) -> Iterator[tuple[LedgerEntry, Tip]]:
    """Apply each certified delta after `tip`, and compare the result with the block's `weights_root`.

    `adopted` is a verified tip that a block may adopt.
    """

    def load_adopted_checkpoint(change: AdoptWeights) -> Checkpoint:
        nonlocal adopted
        if adopted is None or adopted.state.epoch != change.source_epoch:
            adopted = load_verified_tip(source, learner, change.source_epoch, lambda _, epochs: epochs, adopted=adopted)
        return adopted.checkpoint

    for entry, state in iterate_ledger(source, last_epoch, tip.state):
        read_blob = (restorer or source).read_blob
        payloads = {digest: read_blob(state.epoch, digest) for digest in list_part_digests(entry.manifest)}
        tip = adopt_weights(tip, load_adopted_checkpoint)
        tip = Tip(state, apply_manifest(learner, tip, entry.manifest, payloads))
        check_weights_root(source, learner, entry, tip)
        yield entry, tip


def check_weights_root(source: ChainSource, learner: Learner, entry: LedgerEntry, tip: Tip) -> None:
    if (root := source.rules.hash_checkpoint(learner, tip.checkpoint)) != entry.block.weights_root:
        reason = f"the weights have root {root.hex()}, but the block has {entry.block.weights_root.hex()}"
        raise ChainError(tip.state.epoch, reason)


def load_verified_tip(
    source: ChainSource,
    learner: Learner,
    epoch: int,
    track_progress: ProgressTracker,
    may_restore: bool = True,
    adopted: Tip | None = None,
) -> Tip:
    """Return the tip of `epoch`. With `may_restore`, the deltas that a directory lacks are recomputed."""
    snapshot = source.read_nearest_snapshot(learner, epoch)
    client = LightClient(source)
    block_hash = (target := client.read_state(epoch)).block_hash
    tip = Tip(source.rules.create_initial_state(), snapshot.checkpoint)
    if snapshot.state.epoch:
        entry, state = client.read_epoch(snapshot.state.epoch)
        tip = Tip(state, snapshot.checkpoint)
        check_weights_root(source, learner, entry, tip)
    tip = skip_replaced_weights(tip, target, client.read_state)
    epochs = track_progress("Applying deltas", range(tip.state.epoch, epoch))
    with contextlib.ExitStack() as resources:
        restorer = DeltaRestorer(source, learner, resources) if may_restore and isinstance(source, Archive) else None
        checkpoints = iterate_checkpoints(source, learner, tip, epoch, restorer, adopted)
        for _, (_, next_tip) in zip(epochs, checkpoints, strict=True):
            tip = next_tip
    if tip.state.block_hash != block_hash:
        raise ChainError(epoch, f"the source has the hashes {tip.state.block_hash.hex()} and {block_hash.hex()}")
    return tip
