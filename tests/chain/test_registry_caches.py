"""The incrementally updated views of a registry equal those that are built anew."""

import random

from loom_mesh.chain.account_index import MAX_RECENT_KEY_COUNT, AccountIndex
from loom_mesh.chain.node_ids import NodeIds, toggle_nodes
from loom_mesh.chain.profile_table import ProfileTableCache
from loom_mesh.chain.reachability import PeerEntry, PeerTable, is_public
from loom_mesh.chain.records import Identity, Profile
from loom_mesh.chain.state import Account


def test_node_ids_have_the_members_of_a_plain_tuple():
    for node_ids in (), (0,), (1, 2, 5, 900):
        for value in None, -1, 0, 1, 3, 5, 900, 901:
            assert (value in NodeIds(node_ids)) == (value in node_ids)


def test_differences_of_short_lived_tuples_are_not_confused():
    for index in range(1, 500):
        assert toggle_nodes(NodeIds([0, index]), NodeIds([0, index + 1])) == (index, index + 1)


def test_profile_tables_follow_growing_shrinking_and_edited_accounts_and_never_change():
    generator, cache, accounts, tables = random.Random(1), ProfileTableCache(), [], []
    for _ in range(50):
        accounts = accounts[: generator.randrange(40)]
        for _ in range(generator.randrange(10)):
            index = generator.randint(0, len(accounts))
            profile = Profile(generator.randrange(16), tokens_per_second=generator.randrange(2**31))
            accounts[index : index + 1] = [Account(None, 0, profile)]
        tables.append((cache.get_table(tuple(accounts)), [account.profile for account in accounts]))
    for table, profiles in tables:
        assert table.tokens_per_second.tolist() == [profile.tokens_per_second for profile in profiles]
        assert table.is_public.tolist() == [is_public(profile.reachability) for profile in profiles]


def test_edited_peer_table_equals_a_new_one_and_leaves_its_source_unchanged():
    generator, keys, table = random.Random(1), [bytes([index]) * 32 for index in range(20)], PeerTable({})
    for _ in range(50):
        removed_keys, entries = generator.sample(keys, 3), table.entries.copy()
        added = {key: PeerEntry(b"", generator.randrange(4)) for key in generator.sample(keys, 4)}
        edited = table.replace_entries(removed_keys, added)
        assert vars(table) == vars(PeerTable(entries))
        expected = {key: entry for key, entry in entries.items() if key not in removed_keys} | added
        assert vars(edited) == vars(PeerTable(expected))
        table = edited


def test_account_index_forgets_replaced_identities_and_leaves_earlier_indices_unchanged():
    generator, index, identities, versions = random.Random(1), AccountIndex({}, {}), {}, []
    pool = [Identity(generator.randbytes(96), bytes([number % 40]) * 32, "") for number in range(MAX_RECENT_KEY_COUNT)]
    for identity in pool:
        node_id = generator.randrange(30)
        index = index.replace_identities([(node_id, identities.get(node_id), identity)])
        identities = identities | {node_id: identity}
        versions.append((index, identities))
    assert index.base
    for index, identities in versions[::7]:
        for identity in pool:
            owners = [node for node, other in identities.items() if other is identity]
            assert list(index.find_ids(identity.public_key)) == owners
            owners = [node for node, other in identities.items() if other.transport_key == identity.transport_key]
            assert sorted(index.find_ids(identity.transport_key[:4])) == sorted(owners)
