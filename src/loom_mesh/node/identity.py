"""Reads a node's genesis and ticket, and checks that its store belongs to the same run."""

from pathlib import Path
from typing import TypeVar

import msgspec

from loom_mesh.chain.admission import Ticket
from loom_mesh.chain.genesis import Genesis, Member, create_member
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.options import NodeOptions
from loom_mesh.storage.disk import DiskStore

Value = TypeVar("Value")


def read_genesis(directory: DataDirectory) -> Genesis:
    if not directory.genesis_path.exists():
        raise FileNotFoundError(f"{directory.genesis_path} is missing; get it from the run's operator")
    return _read_json(directory.genesis_path, Genesis)


def find_genesis_member(genesis: Genesis, key: NodeKey) -> Member | None:
    return next((member for member in genesis.members if member.identity.public_key == key.public_key), None)


def read_ticket(directory: DataDirectory) -> Ticket | None:
    return _read_json(directory.ticket_path, Ticket) if directory.ticket_path.exists() else None


def select_name(options: NodeOptions, member: Member | None, key: NodeKey) -> str:
    if options.name is not None:
        return create_member(key, options.name, None).identity.name  # This validates the name.
    return member.identity.name if member else derive_default_name(key)


def derive_default_name(key: NodeKey) -> str:
    return f"node-{key.transport_key[:4].hex()}"


def bind_store(store: DiskStore, genesis: Genesis) -> None:
    """Mark a new store as this run's, and refuse another run's."""
    run_id = store.read_record("run_id")
    if run_id is None:
        store.write_batch({"run_id": genesis.run_id})
    elif run_id != genesis.run_id:
        raise ValueError(
            f"the store in {store.directory} has run_id={run_id.hex()}, but the genesis has {genesis.run_id.hex()}; "
            "use another data directory"
        )


def _read_json(path: Path, value_type: type[Value]) -> Value:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=value_type)
    except (UnicodeDecodeError, msgspec.DecodeError) as error:
        raise ValueError(f"{path} is invalid: {error}") from None
