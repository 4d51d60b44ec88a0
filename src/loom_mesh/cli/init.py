"""Create a run's genesis and admission key from a TOML configuration and the first nodes' member files."""

import argparse
import secrets

import msgspec

from loom_mesh.chain.genesis import Member, create_genesis
from loom_mesh.chain.planner import check_window_fits
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.cli.corpus_passes import print_with_corpus_passes
from loom_mesh.cli.files import parse_toml, read_json, write_json
from loom_mesh.cli.forecast import estimate_run
from loom_mesh.cli.options import parse_path
from loom_mesh.cli.plan import describe_task
from loom_mesh.cli.run_checks import check_distinct_addresses, pin_usable_data
from loom_mesh.cli.run_file import convert_run_file, get_planned_speed
from loom_mesh.crypto.keys import SECRET_BYTES, NodeKey
from loom_mesh.learning.exported_weights import load_exported_weights
from loom_mesh.node.key_file import create_key_file, read_key_file

GENESIS_FILE_NAME = "genesis.json"
ADMISSION_KEY_FILE_NAME = "admission.key"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=parse_path, metavar="CONFIG", help="the run's settings, in TOML")
    parser.add_argument("members", type=parse_path, nargs="+", metavar="MEMBER", help="file from `loom keygen`")
    parser.add_argument(
        "--output-directory",
        type=parse_path,
        default=".",
        metavar="DIR",
        help=f"receives {GENESIS_FILE_NAME} and {ADMISSION_KEY_FILE_NAME}; an existing key is reused (default: .)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    genesis_path = arguments.output_directory / GENESIS_FILE_NAME
    key_path = arguments.output_directory / ADMISSION_KEY_FILE_NAME
    if genesis_path.exists():
        advice = "delete it if its run has not started, or select another --output-directory"
        raise FileExistsError(f"{genesis_path} already exists; {advice}")
    config = convert_run_file(parse_toml(arguments.config), arguments.config, member_count=len(arguments.members))
    members = [read_json(path, Member) for path in arguments.members]
    check_distinct_addresses(members)
    pinned_data = pin_usable_data(config.data, config.model)
    if config.initial_weights_hash:
        load_exported_weights(config.model, config.data, config.initial_weights_hash)
    pinned_config = msgspec.structs.replace(config, data=pinned_data)

    secret = read_key_file(key_path) if key_path.exists() else secrets.token_bytes(SECRET_BYTES)
    genesis = create_genesis(pinned_config, NodeKey(secret).public_key, members, secrets.token_bytes(SECRET_BYTES))
    check_window_fits(genesis.plan)
    if not key_path.exists():
        create_key_file(key_path, secret)
    write_json(genesis_path, genesis, is_exclusive=True)
    forecast = estimate_run(genesis.config, genesis.plan, get_planned_speed(config))
    print_with_corpus_passes(
        [
            ("Run id", genesis.run_id.hex()),
            ("Members", f"{len(members)}; finalization needs {compute_quorum(len(members))} of them running"),
            ("Task", describe_task(genesis.config, forecast)),
            ("Genesis", f"{genesis_path} (public; copy it to every member)"),
            ("Admission key", f"{key_path} (secret; back it up and keep it off the nodes)"),
        ],
        config,  # Pinning has removed a mirror's credentials.
        forecast,
    )
    return 0
