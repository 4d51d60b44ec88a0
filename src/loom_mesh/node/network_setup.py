"""Creates a node's endpoint, and stores what its next process needs: its port and the records of public nodes."""

import contextlib
import functools
from collections.abc import Callable
from typing import Any, Literal

import msgspec

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.reachability import PeerTable, is_public
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.path_messages import AddressRecord
from loom_mesh.node.environment import Environment, NodeSettings
from loom_mesh.overlay.effects import JobQueue
from loom_mesh.storage.interface import StorageError, Store

SAVE_INTERVAL_SECONDS = 15.0
_RECORD_KEY = "network"


class NetworkState(msgspec.Struct, frozen=True):
    records: dict[bytes, AddressRecord] = {}  # By transport key. This node's own is among them if public or guessed.
    port: int = 0
    version: Literal[1] = 1


def read_network_state(store: Store) -> NetworkState:
    """Omit a record whose number is out of range. Release 0.2.0 stored one if its clock was past 2106."""
    if not (data := store.read_record(_RECORD_KEY)):
        return NetworkState()
    fields, records = msgspec.msgpack.decode(data, type=dict[str, Any]), {}
    for key, record in fields.pop("records", {}).items():
        with contextlib.suppress(msgspec.ValidationError):
            records[key] = msgspec.convert(record, AddressRecord)
    return msgspec.structs.replace(msgspec.convert(fields, NetworkState), records=records)


def store_port(store: Store, port: int) -> None:
    """For the new store of a successor. The address records are signed for one run, so they stay behind."""
    store.write_batch(
        {_RECORD_KEY: msgspec.msgpack.encode(msgspec.structs.replace(read_network_state(store), port=port))}
    )


def create_address_book(
    settings: NodeSettings, genesis: Genesis, state: NetworkState, get_peer_table: Callable[[], PeerTable]
) -> AddressBook:
    book = AddressBook(settings.key, genesis.run_id, genesis.founder_addresses, get_peer_table)
    book.records.update((key, record) for key, record in state.records.items() if key != settings.key.transport_key)
    book.stored_own_record = state.records.get(settings.key.transport_key)
    book.is_class_guessed = any(
        member.identity.transport_key == settings.key.transport_key and not (member.reachability or member.address)
        for member in genesis.members
    )
    book.set_hints(settings.bootstrap_peers)
    return book


def start_endpoint(endpoint: Endpoint, settings: NodeSettings, environment: Environment, port: int = 0) -> None:
    """Call before anything is sent."""

    def encode_state() -> bytes:
        book = endpoint.address_book
        records = {key: record for key, record in book.records.items() if is_public(record.reachability)}
        if book.own_record and (is_public(book.own_record.reachability) or book.is_class_guessed):
            records[settings.key.transport_key] = book.own_record
        return msgspec.msgpack.encode(NetworkState(records, port))

    def write_state(data: bytes) -> None:
        with contextlib.suppress(StorageError):  # Then the next process looks the records up again.
            environment.store.write_batch({_RECORD_KEY: data})

    def save_periodically(saved_data: bytes) -> None:
        if (data := encode_state()) != saved_data:
            environment.jobs.submit_job(JobQueue.STORAGE, functools.partial(write_state, data), lambda _: None)
        environment.clock.call_later(SAVE_INTERVAL_SECONDS, functools.partial(save_periodically, data))

    write_state(first_data := encode_state())
    environment.clock.call_later(SAVE_INTERVAL_SECONDS, functools.partial(save_periodically, first_data))
    endpoint.start(settings.advertised_address, settings.is_outbound_only)
