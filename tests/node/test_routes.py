"""The routing tables are complete."""

from typing import get_args

import pytest

from loom_mesh.network.messages import Message
from loom_mesh.node.effect_router import EffectRouter
from loom_mesh.overlay.effects import IgnoreSender
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_each_message_type_has_exactly_one_unconditional_route_which_is_its_last():
    routes = Simulation(create_small_config(node_count=4)).hosts[0].process.core.router._routes
    assert set(routes) == set(get_args(Message))
    for message_type, (*earlier_routes, last_route) in routes.items():
        assert all(route.condition for route in earlier_routes) and not last_route.condition, message_type


def test_effect_without_a_subscriber_is_an_error():
    with pytest.raises(TypeError, match="IgnoreSender"):
        EffectRouter().route_effect(IgnoreSender(1))
