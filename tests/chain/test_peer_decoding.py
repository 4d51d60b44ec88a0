"""msgspec recurses without a bound where it skips a value or has no type for it, and then raises RecursionError."""

import msgspec
import pytest
from msgspec import inspect

import loom_mesh.node.core  # noqa: F401  It defines the other subclasses of Record.
from loom_mesh.chain.light_client import CertifiedBlock
from loom_mesh.chain.records import LedgerEntry, Record
from loom_mesh.chain.state import ChainState
from loom_mesh.network.messages import Message

UNBOUNDED_TYPES = (inspect.AnyType, inspect.RawType, inspect.CustomType, inspect.DataclassType, inspect.TypedDictType)


def find_unbounded_types(node, ancestors=()):
    if isinstance(node, inspect.StructType):
        if not node.forbid_unknown_fields or node.cls in ancestors:
            return {node.cls}
        ancestors = (*ancestors, node.cls)
    if isinstance(node, UNBOUNDED_TYPES):
        return {ancestors[-1]}
    children = msgspec.structs.astuple(node) if isinstance(node, msgspec.Struct) else node
    if not isinstance(children, tuple):
        return set()
    return set().union(*(find_unbounded_types(child, ancestors) for child in children))


@pytest.mark.parametrize("value_type", [Message, ChainState, LedgerEntry, CertifiedBlock])
def test_type_that_peers_send_has_a_bounded_depth(value_type):
    assert find_unbounded_types(inspect.type_info(value_type)) == set()


def test_every_record_of_a_node_has_a_bounded_depth():
    assert find_unbounded_types(inspect.multi_type_info(Record.__subclasses__())) == set()
