from loom_mesh.network.messages import Poll, decode_message
from loom_mesh.node.core import NodeCore
from loom_mesh.sync import peers, sources
from loom_mesh.sync.catch_up.server import SyncServer
from tests.sync.test_long_chain import start_mesh


def test_newcomer_finds_other_peers_if_the_only_one_that_answered_serves_nothing(monkeypatch):
    for module in (peers, sources):
        monkeypatch.setattr(module, "MAX_SILENT_SOURCE_COUNT", 3)
    simulation = start_mesh(12, node_count=6)
    withholder, joiner = simulation.hosts[0].process.core, simulation.admit_host()
    handle_message, handle_request = NodeCore.handle_message, SyncServer.handle_request
    joiner_key, polled_cores = joiner.settings.key.transport_key, []

    def drop_early_polls(self, peer, payload):
        is_poll = peer.transport_key == joiner_key and isinstance(decode_message(payload), Poll)
        if is_poll and self is withholder:
            polled_cores.append(self)
        if self is withholder or not is_poll or len(polled_cores) >= 2:
            handle_message(self, peer, payload)

    def withhold_chunks(self, peer, request):
        return self is withholder.services.sync.server or handle_request(self, peer, request)

    monkeypatch.setattr(NodeCore, "handle_message", drop_early_polls)
    monkeypatch.setattr(SyncServer, "handle_request", withhold_chunks)
    assert simulation.run_to_epoch(32)
    assert polled_cores
    assert joiner.process.core.ledger.state.epoch >= 12
