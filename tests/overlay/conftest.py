"""A mesh of bare overlay state machines on links with a constant delay."""

import dataclasses
import functools
from types import SimpleNamespace

import pytest

from loom_mesh.chain.profile_table import ProfileTableCache
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE
from loom_mesh.chain.records import Profile
from loom_mesh.overlay.timing import Timing
from loom_mesh.testbed.simulator.overlay_network import OverlayNetwork


class StubbedNetwork(OverlayNetwork):
    def is_refused(self, sender, receiver, message):
        """Tests replace this to model the traffic budget."""
        return False

    def _send_message(self, sender, effect):
        refused = [
            node for node in effect.receivers if node != sender and self.is_refused(sender, node, effect.message)
        ]
        receivers = tuple(node for node in effect.receivers if node not in refused)
        super()._send_message(sender, dataclasses.replace(effect, receivers=receivers))
        for node in refused if effect.on_refused else ():
            effect.on_refused(node)

    def create_local_state(self, node_id, **fields):
        timing = Timing(epoch_seconds=12, task_seconds=2, hop_seconds=0.3, uplink_bytes_per_second=2000)
        return SimpleNamespace(node_id=node_id, timing=timing, **fields)


class ProfiledState(SimpleNamespace):
    @functools.cached_property
    def profiles(self):
        return ProfileTableCache().get_table(tuple(self.accounts))


@pytest.fixture
def create_overlay_network():
    return StubbedNetwork


@pytest.fixture
def create_tree_state():
    """The fields of a chain state that a vote tree reads. Every fifth node that is not public cannot punch holes."""

    def create_state(registry, public_nodes, **fields):
        public_nodes, registry = set(public_nodes), tuple(registry)
        classes = [PUBLIC if node in public_nodes else PUNCHABLE if node % 5 else OUTBOUND_ONLY for node in range(8192)]
        defaults = {"epoch": 0, "attendance_epoch": 0, "missed_heartbeats": {}, "tree_seeds": (b"first", b"second")}
        defaults |= {"pace_declarations": (), "assignments": [SimpleNamespace(task_seconds=0)]}
        accounts = [SimpleNamespace(profile=Profile(reachability)) for reachability in classes]
        candidates = SimpleNamespace(nodes=registry)
        return ProfiledState(registry=registry, accounts=accounts, candidates=candidates, **defaults | fields)

    return create_state
