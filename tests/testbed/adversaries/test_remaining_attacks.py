"""Open attacks of journal/bugs/remaining-denial-of-service.md, in a simulated mesh."""

import pytest
from msgspec.structs import replace

from loom_mesh.chain.links import get_weight
from loom_mesh.chain.records import Certificate, Kind, Topic, list_part_digests
from loom_mesh.network.chunks import ChunkAction, ChunkKey, ChunkRequest
from loom_mesh.network.messages import Acknowledgement
from loom_mesh.sync.catch_up.server import QUOTA_DOWNLOAD_COUNT
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.adversaries.catalog import BEHAVIORS
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.adversaries.withholding import Withholding
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


class SignWithoutAggregating(Withholding):
    withheld_types = (Certificate, Acknowledgement)


def test_aggregator_that_signs_but_never_aggregates_is_replaced(monkeypatch, request):
    def is_still_selected(behavior):
        simulation = Simulation(create_small_config(node_count=10))
        assert simulation.run_to_epoch(2)
        tree = simulation.hosts[0].process.core.consensus._aggregators.create_tree(Topic(Kind.COMMIT, 3))
        node_id = tree.list_candidates(tree.vote_tree.root)[0]
        simulation.replace_adversary(simulation.hosts[node_id], AdversaryConfig((behavior,)))
        core, results = simulation.hosts[node_id - 1].process.core, []
        for epoch in range(12, 20):  # A single certificate can omit any signer.
            assert simulation.run_to_epoch(epoch)
            results.append(core.consensus._aggregators.routes.is_recent_signer(node_id))
        return any(results)

    monkeypatch.setitem(BEHAVIORS, "scripted", SignWithoutAggregating)
    assert not is_still_selected("withhold_votes")
    is_selected = is_still_selected("scripted")
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a signature is required"))
    assert not is_selected


def test_declared_rate_of_a_node_that_delivers_nothing_does_not_count(request):
    adversary = AdversaryConfig(("declare_fast_link",))
    simulation = Simulation(create_small_config(node_count=8, hostile_fraction=1 / 8, adversary=adversary))
    assert simulation.run_to_epoch(40)
    *honest_weights, max_weight = sorted(map(get_weight, simulation.monitor.latest_state.assignments[-1].era.links))
    assert max_weight <= 1.5
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="declared rates are not verified"))
    assert max_weight == honest_weights[-1]


def test_account_that_has_drawn_two_downloads_does_not_precede_a_newcomer(request):
    simulation = Simulation(create_small_config(node_count=4))
    assert simulation.run_to_epoch(20)
    core, newcomer = simulation.hosts[0].process.core, b"\xff" * 32
    server, state = core.services.sync.server, core.tip.state
    member = state.accounts[1].identity.transport_key
    key = ChunkKey(Stream.DELTA, 3, next(iter(list_part_digests(core.archive.read_entry(3).manifest))))
    server._state, server._extra_slot_count = replace(state, missed_heartbeats={1: 1}), 0

    def is_newcomer_admitted(download_count):
        server._download_bytes[member] = download_count * server._quota_bytes // QUOTA_DOWNLOAD_COUNT
        for peer in (member, newcomer):
            assert server.handle_request(peer, ChunkRequest(key, ChunkAction.QUERY))
        return newcomer in server._list_admitted_peers()

    is_admitted = is_newcomer_admitted(2)
    assert is_newcomer_admitted(QUOTA_DOWNLOAD_COUNT)
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="its quota is four downloads"))
    assert is_admitted
