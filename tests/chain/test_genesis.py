import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain import planner
from loom_mesh.chain.genesis import Genesis, create_genesis


def test_run_id_survives_a_json_round_trip(create_chain):
    genesis = create_chain(uplink_bits_per_second=20_000).genesis
    assert msgspec.json.decode(msgspec.json.encode(genesis), type=Genesis).run_id == genesis.run_id


@pytest.mark.parametrize(
    ("edit_members", "message"),
    [
        (lambda members: [*members, members[0]], "same key"),
        (lambda members: [replace(members[0], possession_proof=members[1].possession_proof)], "possession_proof"),
        (lambda members: [replace(members[0], address=("0.0.0.0", 1))], "unicast"),
        (lambda members: [replace(members[0], address=("host.invalid", 1))], "unicast"),
        (lambda members: [replace(member, address=None) for member in members], "reachable"),
        (lambda members: [], "reachable"),
    ],
)
def test_invalid_member_list_is_refused(chain, edit_members, message):
    genesis = chain.genesis
    with pytest.raises(ValueError, match=message):
        create_genesis(genesis.config, genesis.admission_key, edit_members(genesis.members), b"", chain.scheme)


@pytest.mark.parametrize(
    ("name", "value"), [("chunk_bytes", 2**64), ("body_bytes", 0), ("uplink_bytes_per_second", -1)]
)
def test_damaged_plan_is_refused(chain, name, value):
    document = msgspec.to_builtins(chain.genesis)
    document["plan"][name] = value
    with pytest.raises(msgspec.ValidationError, match="damaged"):
        msgspec.convert(document, Genesis)


def test_edited_setting_of_the_plan_is_refused(chain):
    document = msgspec.to_builtins(chain.genesis)
    document["config"]["mesh"]["traffic_fraction"] = 0.9
    with pytest.raises(msgspec.ValidationError, match="damaged"):
        msgspec.convert(document, Genesis)


def test_stored_genesis_decodes_after_a_change_of_the_planner(chain, monkeypatch):
    monkeypatch.setattr(planner, "DATAGRAM_BYTES", planner.DATAGRAM_BYTES - 1)
    assert planner.create_plan(chain.genesis.config, len(chain.genesis.members)) != chain.genesis.plan
    assert msgspec.json.decode(msgspec.json.encode(chain.genesis), type=Genesis).run_id == chain.genesis.run_id
