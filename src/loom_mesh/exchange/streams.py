"""The numbering of the exchange's streams. Each has one chunk per epoch: a role's attestation or one of its outputs."""

from typing import NamedTuple, TypeVar

import msgspec

from loom_mesh.chain.state import ChainState
from loom_mesh.chain.tree_builder import Tree
from loom_mesh.network.chunks import FIRST_EXCHANGE_STREAM, ChunkKey

Decoded = TypeVar("Decoded")


class Route(NamedTuple):
    """How one chunk travels."""

    key: ChunkKey
    tree: Tree
    max_bytes: int


def get_attestation_stream(role: int) -> int:
    return FIRST_EXCHANGE_STREAM + 1 + 2 * role


def is_attestation_stream(stream: int) -> bool:
    return (stream - FIRST_EXCHANGE_STREAM) % 2 == 1


def get_output_stream(output: int) -> int:
    return FIRST_EXCHANGE_STREAM + 2 + 2 * output


def is_output_stream(stream: int) -> bool:
    return stream > FIRST_EXCHANGE_STREAM and not is_attestation_stream(stream)


def is_merged_stream(stream: int, state: ChainState) -> bool:
    topology = state.assignments[-1].era.exchange.topology
    return stream >= get_output_stream(topology.group_count * topology.slice_count)


def decode_chunk(data: bytes, record_type: type[Decoded]) -> Decoded | None:
    try:
        return msgspec.msgpack.decode(data, type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
