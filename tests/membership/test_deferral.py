from types import SimpleNamespace

import pytest
from msgspec.structs import asdict

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.broadcast_trees import Stream
from loom_mesh.chain.records import Attendance, Departure, Presence, Profile
from loom_mesh.membership import deferral
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import OperationPush
from loom_mesh.node.message_sender import MessageSender
from tests.membership.test_gossip import create_presence, deliver_operations, get_core, list_forwarded, start_mesh

NODE_COUNT = 32


@pytest.fixture
def deferring_mesh(monkeypatch):
    """Return the simulation, the tree of operations, and the time, receiver, priority and operation of each push."""
    monkeypatch.setattr(deferral, "MIN_DEFERRING_NODE_COUNT", NODE_COUNT)
    monkeypatch.setattr(deferral, "MIN_RECENT_COUNT", 0)
    simulation, pushes, send_message = (
        start_mesh(node_count=NODE_COUNT, training_seconds=100),
        [],
        MessageSender.send_message,
    )

    def record_pushes(sender, effect, *arguments):
        for node in effect.receivers if isinstance(effect.message, OperationPush) else ():
            pushes.append((simulation.scheduler.now, node, effect.priority, effect.message.operation))
        send_message(sender, effect, *arguments)

    monkeypatch.setattr(MessageSender, "send_message", record_pushes)
    simulation.advance_time(20)
    return simulation, get_core(simulation, 0).consensus.broadcast._trees.trees[Stream.OPERATIONS], pushes


def create_routine_presence(simulation, node_id):
    profile = simulation.monitor.latest_state.accounts[node_id].profile
    return create_presence(simulation, node_id, **asdict(profile) | {"prepared_epoch": 7})


def test_lower_nodes_get_routine_operations_in_one_batch_behind_the_parts(deferring_mesh):
    simulation, tree, pushes = deferring_mesh
    presences = [create_routine_presence(simulation, node) for node in range(2)]
    for presence in presences:
        deliver_operations(simulation, presence.node_id, tree.roots[0], [presence])
        simulation.advance_time(0.2)
    simulation.advance_time(20)
    pushes = [push for push in pushes if push[3] in presences]
    lower_nodes = set(range(NODE_COUNT)) - tree.upper_nodes - {*tree.roots, 0, 1}
    assert len(lower_nodes) > NODE_COUNT / 2
    assert all(
        set(presences) <= set(list_forwarded(get_core(simulation, node), Presence)) for node in range(NODE_COUNT)
    )
    assert {priority for _, node, priority, _ in pushes if node in tree.upper_nodes} == {Priority.GOSSIP}
    for node in lower_nodes:
        ((_, priority),) = {(time, priority) for time, receiver, priority, _ in pushes if receiver == node}
        assert priority == Priority.DEFERRED_GOSSIP
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 3)
    assert set(presences) <= {item for block in simulation.monitor.chain.values() for item in block.entry.body}


def test_leader_names_a_deferred_operation_later(deferring_mesh, monkeypatch):
    simulation, tree, _ = deferring_mesh
    presence, gossip = create_routine_presence(simulation, 1), get_core(simulation, tree.roots[0]).membership._gossip
    deliver_operations(simulation, 1, tree.roots[0], [presence])
    simulation.advance_time(2.1 * gossip._get_phase_seconds())
    assert presence not in gossip.list_spread_operations()
    with monkeypatch.context() as patch:
        patch.setattr(deferral, "MIN_RECENT_COUNT", 2)
        assert presence in gossip.list_spread_operations()
    simulation.advance_time(deferral.NAMING_DELAY_PHASES * gossip._get_phase_seconds())
    assert presence in gossip.list_spread_operations()


def test_operations_that_keep_the_quorum_alive_are_not_deferrable():
    accounts = [SimpleNamespace(profile=Profile(), nonce=b"")] * 3
    state = SimpleNamespace(registry=(0, 1), accounts=accounts, missed_heartbeats={1: SUSPECT_MISS_COUNT})
    profile = Profile(prepared_epoch=7)
    assert all(deferral.is_deferrable(state, Presence(node, 5, b"", profile)) for node in (0, 2))
    presences = Presence(1, 5, b"", profile), Presence(0, 5, b"", Profile()), Presence(0, 5, b"", profile, b"nonce")
    assert not any(
        deferral.is_deferrable(state, item) for item in (*presences, Attendance(5, None), Departure(5, None))
    )


@pytest.mark.parametrize(
    ("node_count", "has_task", "ages", "is_expected"),
    [
        (128, True, [5] * 10, True),
        (127, True, [5] * 10, False),
        (128, False, [5] * 10, False),
        (128, True, [5] * 9 + [7], False),
    ],
)
def test_only_a_large_mesh_that_trains_and_has_many_operations_defers(node_count, has_task, ages, is_expected):
    state = SimpleNamespace(registry=range(node_count), assignments=[SimpleNamespace(has_task=has_task)])
    assert deferral.should_defer(state, ages) == is_expected
