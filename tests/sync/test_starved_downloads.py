"""A budget or a slow link may delay a download, but must not starve it."""

import pytest
from msgspec.structs import replace

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.network.chunks import Chunk
from loom_mesh.network.messages import decode_message
from loom_mesh.testbed.simulator.random_scenarios import SMALL_MESH, create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.sync.test_long_chain import has_delta, list_event_epochs

TINY_MODEL = ModelConfig(width=32, hidden_width=64, layer_count=2, head_count=2, sequence_length=32)
# Its cap of 44 kB leaves a server about 5 kB per epoch, a hundredth of what its uplink could send.
TINY_RUN = RunConfig(
    model=TINY_MODEL, mesh=MeshConfig(traffic_fraction=0.3, payload_bytes=2000, uplink_bits_per_second=4e6)
)
SMALL_CAP_MODEL = ModelConfig(width=96, hidden_width=256, layer_count=2, head_count=2, sequence_length=16)


def start_mesh(run, node_count, epoch, checkpoint_bytes=170_000, training_seconds=0.15, seed=0):
    settings = {"seed": seed, "checkpoint_bytes": checkpoint_bytes, "training_seconds": training_seconds}
    simulation = Simulation(create_small_config(node_count=node_count, run=run, **settings))
    assert simulation.run_to_epoch(epoch)
    return simulation


def reaches_registry_size(simulation, node_count, last_epoch):
    while len((state := simulation.monitor.latest_state).registry) < node_count and state.epoch < last_epoch:
        assert simulation.run_to_epoch(state.epoch + 1)
    return len(state.registry) >= node_count


def test_sole_founder_admits_four_newcomers_at_once():
    simulation = start_mesh(TINY_RUN, node_count=1, epoch=20)
    for _ in range(4):
        simulation.admit_host()
    assert reaches_registry_size(simulation, 5, last_epoch=120)


@pytest.mark.slow
def test_servers_that_their_budgets_limit_serve_twelve_newcomers_in_turn():
    simulation = start_mesh(TINY_RUN, node_count=4, epoch=70)
    for _ in range(12):
        simulation.admit_host()
    assert reaches_registry_size(simulation, 5, last_epoch=170)


def join_under_small_cap(seed):
    """Its last host has joined, and has fetched its history."""
    run = RunConfig(model=SMALL_CAP_MODEL, mesh=MeshConfig(uplink_bits_per_second=200_000, snapshot_interval_epochs=8))
    simulation = start_mesh(run, node_count=4, epoch=50, checkpoint_bytes=40_000, seed=seed)
    assert simulation.genesis.plan.traffic_cap_bytes < 22_000
    newcomer = simulation.admit_host()
    assert reaches_registry_size(simulation, 5, last_epoch=150)
    assert simulation.run_until(lambda: not newcomer.process.core.get_status().lacks_history)
    return simulation


@pytest.fixture(scope="module")
def small_cap_simulation():
    return join_under_small_cap(seed=0)


@pytest.mark.slow
def test_newcomer_gets_its_weights_and_history_under_a_cap_without_room_for_a_chunk(small_cap_simulation):
    simulation, records = small_cap_simulation, small_cap_simulation.monitor.records
    assert list_event_epochs(simulation, newcomer := simulation.hosts[-1], "skipped")
    assert all(has_delta(simulation, newcomer, epoch) for epoch in range(1, 51))
    assert [item.invariant for item in records.violations] in ([], ["traffic"])
    assert records.worst_window.window.charged_bytes < 1.1 * simulation.genesis.plan.traffic_cap_bytes


def test_serving_a_newcomer_keeps_a_small_cap(small_cap_simulation):
    assert not small_cap_simulation.monitor.records.violations


@pytest.mark.slow
def test_serving_a_newcomer_keeps_a_small_cap_on_another_seed():
    assert not join_under_small_cap(seed=21).monitor.records.violations


@pytest.mark.slow
def test_newcomer_behind_a_symmetric_nat_outruns_the_chain_under_a_small_cap():
    run = RunConfig(model=SMALL_CAP_MODEL, mesh=MeshConfig(uplink_bits_per_second=200_000))
    settings = {"checkpoint_bytes": 1_250_000, "training_seconds": 0.15, "outbound_only_fraction": 0.75}
    simulation = Simulation(create_small_config(node_count=4, run=run, latency_seconds=0.03, **settings))
    assert simulation.run_to_epoch(60)
    profile = simulation._draw_profile(4, is_hostile=False, is_slow=False, is_outbound_only=True)
    link = profile.link._replace(addressing=profile.link.addressing._replace(is_symmetric=True))
    simulation.issue_ticket(newcomer := simulation.add_host(profile._replace(link=link)))
    simulation.start_process(newcomer)
    assert reaches_registry_size(simulation, 5, last_epoch=200)


def join_on_slow_downlink(downlink_share, last_epoch):
    """Return the keys of the chunks that a newcomer has received when it is registered."""
    mesh = replace(SMALL_MESH, traffic_fraction=0.6, snapshot_interval_epochs=16, uplink_bits_per_second=200_000)
    run = RunConfig(model=replace(TINY_MODEL, vocabulary_size=64), mesh=mesh)
    simulation = start_mesh(run, node_count=10, epoch=20, checkpoint_bytes=99_000, training_seconds=30)
    newcomer, keys = simulation.admit_host(), []
    newcomer.link.downlink_bytes_per_second = downlink_share * simulation.genesis.plan.uplink_bytes_per_second
    handle_message = newcomer.process.core.handle_message

    def record_chunk(peer, payload):
        if isinstance(message := decode_message(payload), Chunk):
            keys.append(message.key)
        handle_message(peer, payload)

    newcomer.process.core.handle_message = record_chunk
    assert reaches_registry_size(simulation, 11, last_epoch)
    return keys


@pytest.mark.slow
def test_slow_downlink_receives_few_chunks_twice():
    keys = join_on_slow_downlink(0.1, last_epoch=60)
    assert len(keys) < 1.05 * len(set(keys)), len(keys) / len(set(keys))


@pytest.mark.slow
def test_newcomer_catches_up_on_a_downlink_that_is_slower_than_one_chunk_per_timeout():
    keys = join_on_slow_downlink(0.03, last_epoch=35)  # The entries and deltas alone take five epochs.
    assert len(keys) < 2 * len(set(keys)), len(keys) / len(set(keys))
