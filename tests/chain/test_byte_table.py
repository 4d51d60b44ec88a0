from loom_mesh.chain.byte_table import MAX_RESERVE_SHARE, ByteTable, Role


def test_role_with_more_duties_has_more_usual_bytes():
    table = ByteTable(node_count=4000, body_bytes=2900)
    roles = [Role(0), table.get_relay_role(), table.get_busiest_role()]
    byte_counts = [sum(table.list_usual_bytes(role).values()) for role in roles]
    assert byte_counts[0] < byte_counts[1] < byte_counts[2]


def test_reserve_grows_with_the_registry_up_to_its_share_of_the_limit():
    small, large = ByteTable(node_count=8, body_bytes=2900), ByteTable(node_count=4000, body_bytes=2900)
    assert small.count_reserve_bytes(10**8) < large.count_reserve_bytes(10**8) < 10**5
    assert large.count_reserve_bytes(50_000) == MAX_RESERVE_SHARE * 50_000
