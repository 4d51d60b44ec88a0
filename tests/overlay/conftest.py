"""A mesh of bare overlay state machines on links with a constant delay."""

import functools
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from loom_mesh.chain.profile_table import ProfileTableCache
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE
from loom_mesh.chain.records import Profile
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.overlay.effects import Outbox, SendMessage, StartTimer
from loom_mesh.overlay.timing import Timing
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler


class OverlayNetwork:
    """`silent_nodes` send nothing. `offline_nodes` neither send nor receive."""

    def __init__(self, node_count, handle_message):
        self.scheduler, self._handle_message = Scheduler(), handle_message
        self._clock = ProcessClock(self.scheduler)
        self.outboxes = [Outbox(self._clock.time) for _ in range(node_count)]
        self.silent_nodes, self.offline_nodes = set(), set()
        self.received_bytes, self.sent_messages, self.other_effects = Counter(), [], []

    def create_local_state(self, node_id, **fields):
        timing = Timing(epoch_seconds=12, task_seconds=2, hop_seconds=0.3, uplink_bytes_per_second=2000)
        return SimpleNamespace(node_id=node_id, timing=timing, **fields)

    def schedule_event(self, node_id, delay, handler, *arguments):
        self._clock.call_later(delay, functools.partial(self._run_event, node_id, handler, *arguments))

    def _run_event(self, node_id, handler, *arguments):
        handler(*arguments)
        for effect in self.outboxes[node_id].take_effects():
            if isinstance(effect, StartTimer):
                self.schedule_event(node_id, effect.delay_seconds, effect.handle_expiry)
            elif not isinstance(effect, SendMessage):
                self.other_effects.append(effect)
            elif node_id not in self.silent_nodes and node_id not in self.offline_nodes:
                byte_count = compute_wire_bytes(len(msgspec.msgpack.encode(effect.message)), 1000)
                for receiver in effect.receivers:
                    if receiver != node_id and receiver not in self.offline_nodes:
                        self.received_bytes[receiver] += byte_count
                        self.sent_messages.append((node_id, receiver, effect.message))
                        self.schedule_event(receiver, 0.05, self._handle_message, node_id, receiver, effect.message)


class ProfiledState(SimpleNamespace):
    @functools.cached_property
    def profiles(self):
        return ProfileTableCache().get_table(tuple(self.accounts))


@pytest.fixture
def create_overlay_network():
    return OverlayNetwork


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
