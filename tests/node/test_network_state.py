"""What a node stores for the endpoint of its next process."""

from types import SimpleNamespace

import msgspec

from loom_mesh.chain.reachability import PUBLIC
from loom_mesh.network.path_messages import AddressRecord, NodeAddresses
from loom_mesh.node.network_setup import NetworkState, read_network_state


def test_record_from_a_clock_past_2106_is_omitted_and_the_rest_is_kept():
    valid, invalid = (AddressRecord(b"abcd", number, PUBLIC, NodeAddresses(bytes(6))) for number in (7, 2**32))
    data = msgspec.msgpack.encode(NetworkState({b"peer": valid, b"own": invalid}, 7470))
    store = SimpleNamespace(read_record=lambda key: data)
    assert read_network_state(store) == NetworkState({b"peer": valid}, 7470)
