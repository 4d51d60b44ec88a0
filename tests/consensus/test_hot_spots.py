"""No rule may send many nodes to one peer."""

import math
from collections import Counter
from types import SimpleNamespace

import pytest

from loom_mesh.consensus.substitute_relays import SubstituteRelays
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import ViewStatus
from loom_mesh.overlay.progress import Progress
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme


def test_founders_start_with_different_contacts():
    keys = [NodeKey(hash_values("founder", index), LinearScheme()) for index in range(500)]
    addresses = {key.transport_key: ("192.0.2.1", 1000 + index) for index, key in enumerate(keys[:100])}
    contacts = [AddressBook(key, bytes(32), addresses, lambda: None).list_contacts() for key in keys]
    assert all({*listed, key.transport_key} >= set(addresses) for key, listed in zip(keys, contacts, strict=True))
    assert max(Counter(listed[0] for listed in contacts).values()) <= 20  # Four times the mean.


def create_local_state(public_count, progress_state=Progress.PAUSED):
    roster = SimpleNamespace(public_nodes=range(public_count))
    state = SimpleNamespace(roster=roster, banned=(), epoch=3, missed_heartbeats={}, find_node_id={b"contact": 900}.get)
    state.registry = range(4 * public_count)
    progress = SimpleNamespace(get_state=lambda: progress_state, count_idle_seconds=lambda: 200, overdue_seconds=30)
    return SimpleNamespace(state=state, node_id=1000, progress=progress, get_peer=lambda node_id: Peer(bytes(node_id)))


@pytest.mark.parametrize(("public_count", "expected_stall_count"), [(2, 1), (63, 1), (64, 2), (800, 5)])
def test_many_public_nodes_must_stay_silent_for_longer_before_a_substitute_serves(public_count, expected_stall_count):
    local, substitutes = create_local_state(public_count), SubstituteRelays(lambda: [b"contact"], lambda _: math.inf)
    for _ in range(expected_stall_count):
        assert substitutes.relays == []
        substitutes.handle_stall(local, has_timed_out=False)
    assert substitutes.relays == [900]


def test_stalls_select_no_substitute_while_one_of_many_public_nodes_answers():
    local, substitutes = create_local_state(800), SubstituteRelays(lambda: [b"contact"], lambda _: math.inf)
    for _ in range(20):
        substitutes.handle_stall(local, has_timed_out=False)
        assert substitutes.relays == []
        substitutes.record_message(local, 7, ViewStatus(4, 0, -1, -1))


@pytest.mark.parametrize(("progress_state", "silent_seconds"), [(Progress.OVERDUE, math.inf), (Progress.PAUSED, 60)])
def test_node_of_a_vote_tree_selects_no_substitute_before_a_pause_or_after_a_datagram(progress_state, silent_seconds):
    local = create_local_state(30, progress_state)
    substitutes = SubstituteRelays(lambda: [b"contact"], lambda _: silent_seconds)
    for _ in range(20):
        substitutes.handle_stall(local, has_timed_out=False)
    assert substitutes.relays == []


def test_next_epoch_drops_the_substitutes_once_a_public_node_has_sent_a_datagram():
    local, silent_seconds = create_local_state(30), [math.inf]
    substitutes = SubstituteRelays(lambda: [b"contact"], lambda _: silent_seconds[-1])
    substitutes.handle_stall(local, has_timed_out=False)
    substitutes.open_epoch(local)
    assert substitutes.relays == [900]
    silent_seconds.append(5)
    substitutes.open_epoch(local)
    assert substitutes.relays == []
