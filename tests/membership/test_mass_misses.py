"""An attendance that misses many running nodes must not cause a burst of operations."""

import pytest
from msgspec.structs import replace

from loom_mesh.chain.records import Presence
from loom_mesh.membership.machine import EXPECTED_SENDER_COUNT, Membership
from loom_mesh.membership.registration import URGENT_MISS_COUNT
from loom_mesh.membership.routine_rate import is_routine
from loom_mesh.network.messages import OperationPush
from loom_mesh.overlay.effects import SendMessage
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.membership.test_gossip import create_presence

NODE_COUNT = 12


@pytest.fixture
def simulation():
    simulation = Simulation(create_small_config(node_count=NODE_COUNT))
    assert simulation.run_to_epoch(5) and simulation.run_until(lambda: not simulation.list_lagging_hosts(5))
    return simulation


def count_senders(simulation, miss_count, suspect_count, uncounted_leaders=()):
    """Each node sees itself and further ids with `miss_count` misses."""
    sender_count = 0
    for host in simulation.hosts:
        core = host.process.core
        state = replace(core.local.state, missed_heartbeats=dict.fromkeys(range(suspect_count), miss_count))
        state = replace(state, uncounted_leaders=uncounted_leaders)
        core.membership._registration_epoch = -1
        Membership.submit_registration(core.membership, state, b"")
        messages = [item.message for item in core.services.outbox.take_effects() if isinstance(item, SendMessage)]
        sender_count += any(isinstance(item, OperationPush) and type(item.operation) is Presence for item in messages)
    return sender_count


@pytest.mark.parametrize(("miss_count", "suspect_count"), [(3, EXPECTED_SENDER_COUNT - 1), (URGENT_MISS_COUNT, 600)])
def test_few_suspects_and_those_near_eviction_all_send_a_presence(simulation, miss_count, suspect_count):
    assert count_senders(simulation, miss_count, suspect_count) == NODE_COUNT


def test_few_of_many_suspects_send_a_presence(simulation):
    assert count_senders(simulation, 3, 600) <= NODE_COUNT // 4


def test_blocks_without_an_attendance_end_the_draw_as_misses_do(simulation):
    assert count_senders(simulation, 3, 600, uncounted_leaders=(0, 1)) == NODE_COUNT


def test_one_miss_exempts_no_profile_from_the_rate_limit(simulation):
    state, presence = simulation.monitor.latest_state, create_presence(simulation, 0)
    presence = replace(presence, profile=replace(state.accounts[0].profile, tokens_per_second=12345))
    assert is_routine(replace(state, missed_heartbeats={0: 1}), presence)
    assert not is_routine(replace(state, missed_heartbeats={0: 3}), presence)
