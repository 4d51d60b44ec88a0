"""Each adaptive attack fails against the protocol, and succeeds once the rule that stops it is removed."""

import pytest

from loom_mesh.chain import assignment
from loom_mesh.chain.epoch_records import Assignment, Roster
from loom_mesh.network.paths import PathManager
from loom_mesh.node.effect_router import EffectRouter
from loom_mesh.overlay.effects import IgnoreSender
from loom_mesh.testbed.adversaries.adaptive import SteerDraws
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def list_invariants(simulation):
    simulation.monitor.record_end()
    return {violation.invariant for violation in simulation.monitor.records.violations}


def run_attack(behavior, **settings):
    """The first two nodes that are drawn to lead turn hostile, and get fast links."""
    simulation = Simulation(config := create_small_config(**settings))
    while sum(bool(host.adversary) for host in simulation.hosts) < 2:
        state = simulation.monitor.latest_state
        host = simulation.hosts[state.next_leader]
        host.link.uplink_bytes_per_second *= 50
        simulation.replace_adversary(host, AdversaryConfig((behavior,)))
        assert simulation.run_to_epoch(state.epoch + 1)
    simulation.run_to_epoch(config.epoch_count)
    return simulation


@pytest.mark.slow
@pytest.mark.parametrize(("is_broken", "seed"), [(False, 0), (True, 0), (False, 2), (True, 2)])
def test_leaders_steer_only_a_draw_that_depends_on_heartbeats(monkeypatch, is_broken, seed):
    def select_present_candidates(state):
        nodes = tuple(node_id for node_id in state.registry if node_id not in state.missed_heartbeats)
        return Roster(nodes, nodes)

    if is_broken:
        monkeypatch.setattr(assignment, "select_candidates", select_present_candidates)
    simulation, steered_count = run_attack("steer_draws", node_count=16, epoch_count=3, seed=seed), 0
    host = next(host for host in simulation.hosts if host.adversary)
    behavior = SteerDraws(host.process.core, simulation.learner, host.adversary)
    for epoch in range(4, 76):
        assert simulation.run_until(lambda epoch=epoch: behavior.context.state.epoch >= epoch)
        state = behavior.predict_state(behavior.alter_body(behavior.context.state.epoch + 1, ()))
        steered_count += bool(simulation.hosts[state.next_leader].adversary)
    assert (steered_count > 23) == is_broken  # Chance gives 9 of 72, and steering about half.
    assert is_broken or list_invariants(simulation) == set()


@pytest.mark.slow
@pytest.mark.parametrize("is_broken", [False, True])
def test_sibling_blocks_harm_only_tasks_that_are_not_bound_to_their_base(monkeypatch, is_broken):
    if is_broken:
        monkeypatch.setattr(Assignment, "task_id", property(lambda self: self.epoch.to_bytes(32)))
    simulation = Simulation(create_small_config({"group_count": 3}, node_count=30))
    simulation.run_to_epoch(2)
    leader = simulation.hosts[simulation.monitor.latest_state.next_leader]
    leader.link.uplink_bytes_per_second *= 50
    simulation.replace_adversary(leader, AdversaryConfig(("propose_siblings",)))
    simulation.run_to_epoch(14)
    assert bool(list_invariants(simulation) & {"honest_ban", "invalid_merge", "invalid_credit"}) == is_broken


@pytest.mark.slow
def test_ignoring_senders_of_invalid_signatures_bounds_their_cost(monkeypatch, request):
    def measure_busy_seconds(behavior, seed=0):
        simulation = run_attack(behavior, node_count=20, epoch_count=12, seed=seed)
        return sum(host.process.clock.busy_seconds for host in simulation.hosts)

    usual_seconds, attacked_seconds = map(measure_busy_seconds, ("stall_audits", "invalid_signatures"))
    route_effect = EffectRouter.route_effect
    monkeypatch.setattr(
        EffectRouter,
        "route_effect",
        lambda router, effect: isinstance(effect, IgnoreSender) or route_effect(router, effect),
    )
    assert max(attacked_seconds, 1.05 * usual_seconds) < measure_busy_seconds("invalid_signatures")
    assert attacked_seconds < 1.3 * usual_seconds
    request.applymarker(pytest.mark.xfail(strict=True, reason="two attackers add up to 10% to the processor time"))
    assert attacked_seconds < 1.05 * usual_seconds
    for seed in range(1, 6):  # A failed view in the baseline can hide the cost on one seed.
        assert measure_busy_seconds("invalid_signatures", seed) < 1.05 * measure_busy_seconds("stall_audits", seed)


@pytest.mark.slow
@pytest.mark.parametrize("is_broken", [False, True])
def test_traffic_is_amplified_only_without_address_validation(monkeypatch, is_broken):
    record_arrival = PathManager.record_arrival

    def trust_source_address(paths, session, address, *arguments, **options):
        session.path.validated_addresses = (address,)
        record_arrival(paths, session, address, *arguments, **options)

    if is_broken:
        monkeypatch.setattr(PathManager, "record_arrival", trust_source_address)
    simulation = run_attack("reflect", epoch_count=20)
    assert simulation.network.bystander_bytes > 0
    assert ("reflection" in list_invariants(simulation)) == is_broken
