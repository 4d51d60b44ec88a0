import msgspec

from loom_mesh.chain.records import Profile
from loom_mesh.membership.pool import OperationPool
from loom_mesh.node.uplink_declaration import UplinkDeclaration


def test_body_omits_an_operation_that_does_not_decode(create_chain):
    chain, pool = create_chain(), OperationPool()
    operations = [chain.create_presence(index, uplink_bytes_per_second=2**31 - index) for index in range(2)]
    for operation in operations:
        pool.add_operation(b"leader", operation)
    assert pool.select_body(chain.rules, chain.state) == (operations[1],)


def test_uplink_of_25_gigabits_is_declared_once_and_decodes():
    declaration = UplinkDeclaration(2e6)
    profile = Profile(uplink_bytes_per_second=declaration.select_new_rate(25e9 / 8, 1))
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(profile), type=Profile).uplink_bytes_per_second > 2e9
    assert declaration.select_new_rate(25e9 / 8, 1000) is None
