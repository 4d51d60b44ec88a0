from loom_mesh.chain.byte_table import ByteTable, Role


def test_role_with_more_duties_has_more_usual_bytes_and_a_larger_reserve():
    table = ByteTable(node_count=4000, body_bytes=2900)
    roles = [Role(0, 0), Role(0, 4), table.get_busiest_role()]
    for byte_counts in (
        [sum(table.list_usual_bytes(role).values()) for role in roles],
        list(map(table.count_reserve_bytes, roles)),
    ):
        assert byte_counts[0] < byte_counts[1] < byte_counts[2]
