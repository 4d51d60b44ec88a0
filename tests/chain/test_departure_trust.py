"""Departures must not give a hostile minority, or keys outside the registry, control of the chain."""

import contextlib
from types import SimpleNamespace

import pytest

from loom_mesh.audit.light_client import LightClient
from loom_mesh.chain.candidates import LAG_EPOCHS
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.errors import ChainError


def test_departures_of_one_block_do_not_raise_a_hostile_tenth_over_a_third(create_chain):
    chain, hostile_ids = create_chain(node_count=40), set(range(4))
    registry = chain.append_block(chain.create_departure(*range(11, 40))).registry
    assert hostile_ids <= set(registry)
    assert 3 * len(hostile_ids) <= len(registry)
    assert 2 * compute_quorum(len(registry)) - len(registry) > len(hostile_ids)  # Two quorums share an honest node.


def test_deferred_departures_apply_once_the_earlier_registry_is_small_too(create_chain):
    chain, sizes = create_chain(node_count=40), []
    while leavers := [node_id for node_id in chain.state.registry if node_id >= 11]:
        state = chain.append_block(chain.create_departure(*leavers))
        sizes.append(len(state.registry))
        assert not state.retained_leavers and len(sizes) <= LAG_EPOCHS + 2
    assert sizes == [12] * (LAG_EPOCHS + 1) + [11]


def test_hostile_tenth_stays_under_a_third_after_any_departures(create_chain, request):
    chain, hostile_ids = create_chain(node_count=40), set(range(4))
    for _ in range(2 * LAG_EPOCHS):
        if leavers := [node_id for node_id in chain.state.registry if node_id >= 11]:
            chain.append_block(chain.create_departure(*leavers))
    assert hostile_ids <= set(chain.state.registry)
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="departures are only deferred"))
    assert 3 * len(hostile_ids) < len(chain.state.registry)


@pytest.mark.parametrize("departed_count", [6, 8, 9])
def test_new_client_refuses_a_history_that_only_departed_keys_signed(create_chain, departed_count, request):
    chain, fork = (create_chain(node_count=16, snapshot_interval_epochs=1) for _ in range(2))
    departed_ids, remaining_ids, epoch = tuple(range(departed_count)), tuple(range(departed_count, 16)), 20
    chain.append_block(chain.create_departure(*departed_ids))
    # The source serves none of the fork's earlier blocks. They only construct a state with the forged registry.
    fork.append_block(fork.create_departure(*remaining_ids))
    for _ in range(epoch - 2):
        chain.append_block()
        fork.append_block()
    chain.append_block()
    assert (chain.state.registry, fork.state.registry) == (remaining_ids, departed_ids)
    del fork.keys[len(departed_ids) :]
    forged_entry = fork.create_entry()
    source = SimpleNamespace(
        rules=chain.rules,
        trusted_checkpoint=None,
        read_entry=lambda epoch: forged_entry,
        read_parent_state=lambda block: fork.state,
    )
    if departed_count > 8:
        reason = "over half of the keys of a client's trusted registry can sign any later history"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    with contextlib.suppress(ChainError):
        assert LightClient(source).read_state(epoch).registry == remaining_ids
