"""Applies the options of `loom migrate`, and what only this node knows, to the inheritance of a stored run."""

import argparse
import contextlib
import math
from pathlib import Path

from msgspec.structs import replace

from loom_mesh.api.loss_baseline import BASELINE_KEY, LossBaseline
from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import Genesis, Member
from loom_mesh.chain.planner import check_window_fits
from loom_mesh.cli.files import parse_toml, read_json
from loom_mesh.cli.node_files import get_member_path, read_known_peers
from loom_mesh.cli.run_checks import check_distinct_addresses, check_same_tokenizer, pin_usable_data
from loom_mesh.cli.run_file import convert_run_file
from loom_mesh.learning.data.dataset import DataLocations
from loom_mesh.migration.interface import Inheritance
from loom_mesh.migration.successor import derive_successor, has_same_content, replace_config, update_addresses
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.archive import decode_value

TASK_DURATION_NAMES = ("task_seconds", "min_task_seconds", "max_task_seconds")
TASK_SIZE_NAMES = ("node_tokens_per_second", "local_step_count", "sequence_count", *TASK_DURATION_NAMES)


def derive_genesis(
    source: DataDirectory, inheritance: Inheritance, arguments: argparse.Namespace, replaced: Inheritance | None
) -> Genesis:
    """Equal inputs give equal results. `seed` and `predecessor.weights_root` are placeholders.

    `replaced` is that of an earlier successor of `source` that has finalized nothing. It supplies the default settings.
    """
    if arguments.members:
        check_distinct_addresses(founders := [read_json(path, Member) for path in arguments.members])
    else:
        founders = _list_default_founders(source, inheritance)
    config = (replaced or inheritance).config
    if arguments.config:
        node_count = max(len(founders), inheritance.node_count)
        config = _read_config(arguments.config, config, node_count, arguments.training_data)
    is_end_kept = replaced and replaced.state.controls[-1].final_epoch == config.mesh.final_epoch
    predecessor = replace(inheritance.predecessor, lowest_loss=find_inherited_loss(source, inheritance, config))
    inheritance = inheritance._replace(predecessor=predecessor)
    inheritance = replace_config(inheritance, config, is_end_requested=bool(arguments.config or is_end_kept))
    genesis = derive_successor(inheritance, founders, keeps_group_count=bool(arguments.config))
    if arguments.config:  # A migration with the old settings ends a halt, so it is never refused.
        check_window_fits(genesis.plan)
    return genesis


def _list_default_founders(source: DataDirectory, inheritance: Inheritance) -> list[Member]:
    """The chain records no addresses, so take the latest that this node knows."""
    addresses = {member.identity.transport_key: member.address for member in inheritance.members if member.address}
    addresses |= dict(reversed(read_known_peers(source, addresses)))
    with contextlib.suppress(FileNotFoundError):
        if (own := read_json(get_member_path(source), Member)).address:
            addresses[own.identity.transport_key] = own.address
    founders = update_addresses(inheritance.members, addresses)
    if not any(member.address for member in founders):
        raise ValueError(f"{source.path} knows no address of a registered node; name the founders with --members")
    return founders


def find_inherited_loss(source: DataDirectory, inheritance: Inheritance, config: RunConfig) -> float | None:
    """Return the lowest loss that `source` records, if the successor has the same validation data and weights."""
    predecessor = inheritance.predecessor
    if predecessor.adoption or not has_same_content(config.data, inheritance.config.data):
        return None
    with source.open_store(read_only=True) as store:
        baseline = decode_value(store.read_record(BASELINE_KEY) or b"", LossBaseline)
    if baseline is None:
        return predecessor.lowest_loss
    loss = baseline.combine_losses(predecessor.epoch).lowest_loss
    return loss if baseline.adoption_epoch == inheritance.adoption_epoch and math.isfinite(loss) else None


def _read_config(path: Path, old: RunConfig, member_count: int, data_location: DataLocations) -> RunConfig:
    config = convert_run_file(document := parse_toml(path), path, member_count=member_count)
    if config.model != old.model:
        raise ValueError(f"{path} has {config.model}, but the weights have {old.model}")
    data = pin_usable_data(config.data, config.model) if "data" in document else old.data
    if not has_same_content(data, old.data):
        check_same_tokenizer(config.data, old, data_location)
    config = replace(config, data=data)
    stated_names = {*document, *document.get("training", ()), *document.get("mesh", ())}
    if stated_names.isdisjoint(TASK_SIZE_NAMES):
        training = replace(config.training, sequence_count=old.training.get_sequence_count())
        mesh = replace(config.mesh, **{name: getattr(old.mesh, name) for name in TASK_DURATION_NAMES})
        config = replace(config, training=training, mesh=mesh, node_tokens_per_second=old.node_tokens_per_second)
    return config
