"""Operations that full relays have dropped must not fail the later views of an epoch too."""

from loom_mesh.chain.records import Attendance
from loom_mesh.membership import gossip
from loom_mesh.overlay.bodies import BodyTransfer
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

EPOCH = 8


def test_block_after_a_failed_one_needs_no_repair_of_its_body(monkeypatch):
    monkeypatch.setattr(gossip, "needs_prompt_credit", lambda _: False)  # As in a large mesh.
    insert_operation = BodyTransfer._insert_operation

    def drop_named_operation(bodies, named, operation):
        is_lost = named.epoch == EPOCH and bodies._local.node_id % 2 and not is_leader(bodies, named)
        return not is_lost and insert_operation(bodies, named, operation)

    def is_leader(bodies, named):
        return bodies._local.state.get_assignment(EPOCH).get_leader(named.view) == bodies._local.node_id

    monkeypatch.setattr(BodyTransfer, "_insert_operation", drop_named_operation)
    simulation = Simulation(create_small_config(node_count=12))
    assert simulation.run_to_epoch(EPOCH)
    entry = simulation.monitor.chain[EPOCH].entry
    assert entry.block.view == 1 and entry.manifest
    assert any(isinstance(operation, Attendance) for operation in entry.body)
