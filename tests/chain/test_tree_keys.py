from msgspec.structs import replace

from loom_mesh.chain.tree_keys import REDRAW_EPOCH_COUNT, advance_tree_seeds, draw_tree_keys


def test_each_account_gets_one_new_key_per_period_and_no_two_in_the_same_epoch(chain):
    state, changed_nodes = chain.state, []
    for epoch in range(1, 2 * REDRAW_EPOCH_COUNT + 1):
        previous_keys, state = draw_tree_keys(state), replace(state, epoch=epoch, beacon=epoch.to_bytes(32))
        state = replace(state, tree_seeds=advance_tree_seeds(state))
        changes = [node for node, key in enumerate(draw_tree_keys(state)) if key != previous_keys[node]]
        assert len(changes) <= 1
        changed_nodes += changes
    assert sorted(changed_nodes) == sorted(2 * state.registry)
