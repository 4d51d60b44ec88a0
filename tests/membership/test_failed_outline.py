"""A leader publishes an outline and fails its view. See journal/long-epochs-and-the-cap.md."""

import pytest

from loom_mesh.membership import gossip
from loom_mesh.overlay.bodies import compute_inline_bytes, count_inline_bytes
from tests.membership.test_gossip import get_core, start_mesh
from tests.testbed.adversaries.test_scripted_attacks import create_join


@pytest.mark.parametrize("epoch_offset", [1, 2], ids=["same block", "next block"])
@pytest.mark.parametrize("has_outline", [False, True], ids=["silent leader", "leader with an outline"])
def test_body_contains_a_spread_join_after_a_failed_view(monkeypatch, has_outline, epoch_offset):
    simulation = start_mesh(node_count=8, training_seconds=60)
    simulation.advance_time(5)  # Until all nodes have finalized the latest block.
    core = get_core(simulation, 0)
    membership, bodies, epoch = core.membership, core.consensus.broadcast.bodies, core.local.state.epoch
    join = create_join(simulation, simulation._create_key("newcomer"), epoch)
    get_core(simulation, 1).membership.submit_operations([join])
    get_core(simulation, 1).apply_effects()
    simulation.advance_time(15)
    assert core.local.state.epoch == epoch and join in membership.select_body(epoch + epoch_offset)
    monkeypatch.setattr(gossip, "needs_prompt_credit", lambda state: False)  # As in a large mesh.
    monkeypatch.setattr(bodies, "has_earlier_outline", lambda epoch, view: has_outline)
    membership._gossip._finalization_time += 15  # After a failed view, only older operations count as spread.
    membership.handle_view(1)
    body = membership.select_body(epoch + epoch_offset)
    assert join in body
    assert not has_outline or count_inline_bytes(body) <= compute_inline_bytes(core.local.plan, 8, has_attendance=False)
