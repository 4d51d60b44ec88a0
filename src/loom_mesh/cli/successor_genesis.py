"""Builds the genesis and the first checkpoint of a successor from a stored run and the options of `loom migrate`."""

import argparse
import functools
from pathlib import Path

from msgspec.structs import replace

from loom_mesh.api.loss_baseline import find_lowest_loss, read_baseline
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.ledger import add_late_credit, load_verified_state, load_verified_tip
from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import Genesis, Member, Predecessor, create_genesis
from loom_mesh.chain.planner import check_window_fits
from loom_mesh.cli.files import parse_toml, read_json
from loom_mesh.cli.formatting import create_progress_bar
from loom_mesh.cli.run_checks import check_distinct_addresses, check_same_tokenizer, pin_usable_data
from loom_mesh.cli.run_file import read_run_config
from loom_mesh.crypto.blob_tree import read_chunks
from loom_mesh.learning.checkpoint import resize_forecasts
from loom_mesh.learning.data.dataset import DataLocations
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.migration.successor import has_same_content, inherit_current_run, inherit_released_run, replace_config
from loom_mesh.storage.archive import Archive
from loom_mesh.stored_runs.genesis_2.released_run import ReleasedReplayer, ReleasedRun
from loom_mesh.stored_runs.interface import ReplayOptions


def derive_genesis(run: Archive | ReleasedRun, arguments: argparse.Namespace, replaced: Genesis | None) -> Genesis:
    """Equal inputs give equal results. `seed` and `predecessor.weights_root` are placeholders.

    `replaced` is an earlier successor of `run` that has finalized nothing. It supplies the default settings.
    """
    epoch = max(run.read_latest_epoch(), (getattr(run, "trusted_checkpoint", None) or [0])[0])
    if isinstance(run, ReleasedRun):
        inheritance = inherit_released_run(run.genesis, run.load_ledger(epoch))
    else:
        last_state = add_late_credit(run, load_verified_state(run, epoch))
        inheritance = inherit_current_run(run.rules.genesis, last_state)
        if last_state.is_finished and (proofs := tuple(run.read_late_proofs())):
            inheritance = inheritance._replace(predecessor=replace(inheritance.predecessor, late_proofs=proofs))
    members = inheritance.members
    if not epoch and isinstance(run, Archive) and run.rules.genesis.predecessor:
        members = list(run.rules.genesis.members)  # The previous migration has chosen them.
    if arguments.members:
        check_distinct_addresses(members := [read_json(path, Member) for path in arguments.members])
    elif not members:
        raise ValueError("name the founders of the successor with --members")
    config = replaced.config if replaced else inheritance.config
    if arguments.config:
        config = _read_config(arguments.config, config, len(members), arguments.training_data)
    is_end_kept = replaced and replaced.inherited_state.controls[-1].final_epoch == config.mesh.final_epoch
    inheritance = replace_config(inheritance, config, is_end_requested=bool(arguments.config or is_end_kept))
    config, state, _, predecessor = inheritance
    old_members = (replaced or (run if isinstance(run, ReleasedRun) else run.rules).genesis).members
    if len(members) < len(old_members) and not arguments.config:  # Fewer founders may not fill the old groups.
        config = replace(config, mesh=replace(config.mesh, group_count=None))
    predecessor = replace(predecessor, state=state)
    if lowest_loss := find_inherited_loss(run, config, predecessor):
        predecessor = replace(predecessor, lowest_loss=lowest_loss)
    genesis = create_genesis(config, state.authority.admission_key, members, b"", predecessor=predecessor)
    if arguments.config:  # A migration with the old settings ends a halt, so it is never refused.
        check_window_fits(genesis.plan)
    return genesis


def find_inherited_loss(run: Archive | ReleasedRun, config: RunConfig, predecessor: Predecessor) -> float | None:
    """Return the lowest loss that `run` records, if the successor has the same validation data and weights."""
    if isinstance(run, ReleasedRun) or predecessor.adoption or read_baseline(run) is None:
        return None
    is_comparable = has_same_content(config.data, run.rules.genesis.config.data)
    return find_lowest_loss(run, load_verified_state(run, predecessor.epoch)) if is_comparable else None


def _read_config(path: Path, old: RunConfig, member_count: int, data_location: DataLocations) -> RunConfig:
    config, document = read_run_config(path, member_count=member_count), parse_toml(path)
    if config.model != old.model:
        raise ValueError(f"{path} has {config.model}, but the weights have {old.model}")
    data = pin_usable_data(config.data, config.model) if "data" in document else old.data
    if not has_same_content(data, old.data):
        check_same_tokenizer(config.data, old, data_location)
    config = replace(config, data=data)
    stated_names = {*document, *document.get("training", ()), *document.get("mesh", ())}
    if stated_names.isdisjoint({"node_tokens_per_second", "local_step_count", "sequence_count", "task_seconds"}):
        training = replace(config.training, sequence_count=old.training.get_sequence_count())
        config = replace(config, training=training, mesh=replace(config.mesh, task_seconds=old.mesh.task_seconds))
    return config


def load_first_checkpoint(
    run: Archive | ReleasedRun, predecessor: Predecessor, learner: SketchLearner, arguments: argparse.Namespace
) -> Checkpoint:
    """Return the weights of `run` from which its successor starts, as checkpoint 0 of `learner`."""
    if isinstance(run, ReleasedRun):
        weights = ReleasedReplayer(run, ReplayOptions(arguments.training_data, arguments.device)).load_weights(
            predecessor.epoch
        )
        return learner.create_checkpoint(weights, 0)
    old_learner = create_learner(run.rules.genesis.config, arguments.training_data, arguments.device)
    adoption = predecessor.adoption or None
    if adoption and adoption.source_epoch in run.store.list_snapshots():  # Its ledger entry may not be stored.
        chunks = read_chunks(adoption.weights_root, functools.partial(run.read_blob, adoption.source_epoch))
        checkpoint = old_learner.deserialize_checkpoint(chunks)
    else:
        epoch = adoption.source_epoch if adoption else predecessor.epoch
        may_restore = not arguments.genesis  # A follower downloads the weights faster than it recomputes deltas.
        checkpoint = load_verified_tip(run, old_learner, epoch, create_progress_bar, may_restore).checkpoint
    return Checkpoint(0, resize_forecasts(checkpoint, learner.pipeline_depth))
