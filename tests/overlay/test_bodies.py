from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from loom_mesh.chain.records import PaceDeclaration, Presence
from loom_mesh.chain.transition import hash_body
from loom_mesh.network.messages import BodyRequest, OperationPush
from loom_mesh.overlay import bodies
from loom_mesh.overlay.bodies import MAX_REQUEST_COUNT, STRANGER_COPY_COUNT, BodyTransfer, derive_operation_id
from loom_mesh.overlay.neighbors import Neighbors

BODY_BYTES = 1200
PRESENCES = tuple(Presence(node_id, 1, bytes(48)) for node_id in range(40))


class Line:
    """Each node has the two previous ones as its sources, and the next one as its child."""

    def __init__(self, create_network, node_count, known=()):
        self.network, self.nodes = create_network(node_count, self.deliver_message), []
        for node, outbox in enumerate(self.network.outboxes):
            local = self.network.create_local_state(
                node,
                state=SimpleNamespace(epoch=0, get_assignment=lambda _: SimpleNamespace(registry=range(node_count))),
                plan=SimpleNamespace(body_bytes=BODY_BYTES, uplink_bytes_per_second=2000),
            )
            sources = [source for source in (node - 1, node - 2) if source >= 0]
            neighbors = Neighbors([], sources[:1], sources, [node + 1], [node + 1, node + 2], [], 4)
            self.nodes.append(BodyTransfer(outbox, local, lambda neighbors=neighbors: neighbors))
            self.nodes[node].list_known_operations = lambda: known

    def deliver_message(self, sender, receiver, message):
        if isinstance(message, BodyRequest):
            self.nodes[receiver].handle_request(sender, message)
        else:
            self.nodes[receiver].handle_operation(message.operation)

    def publish_body(self, body, known):
        self.nodes[0].list_known_operations = self.nodes[0].list_spread_operations = lambda: known
        self.nodes[0].provide_body(1, 0, lambda _: body)
        self.send_outline(hash_body(body), self.nodes[0].get_outline(hash_body(body)))

    def send_outline(self, digest, outline):
        for node, transfer in list(enumerate(self.nodes))[1:]:
            self.network.schedule_event(node, 0.05 * node, transfer.add_outline, 1, 0, digest, outline, node - 1)
        self.network.scheduler.advance_time(300)

    def count_messages(self, message_type):
        messages = self.network.sent_messages
        return Counter((sender, receiver) for sender, receiver, item in messages if isinstance(item, message_type))


@pytest.fixture
def create_line(create_overlay_network):
    return lambda *arguments: Line(create_overlay_network, *arguments)


def test_node_requests_only_the_operations_that_it_lacks_and_gets_each_once(create_line):
    line, body = create_line(6, PRESENCES[:8]), (PaceDeclaration(5), *PRESENCES[:10])
    line.publish_body(body, PRESENCES)
    assert [node.find_body(hash_body(body)) for node in line.nodes] == [body] * 6
    assert line.count_messages(OperationPush) == {(node, node + 1): 2 for node in range(5)}
    assert len(msgspec.msgpack.encode(line.nodes[0].get_outline(hash_body(body)))) < 100


def test_body_passes_a_relay_that_withholds_its_operations(create_line):
    line, body = create_line(5), PRESENCES[:3]
    line.network.silent_nodes = {2}
    line.publish_body(body, PRESENCES)
    assert [line.nodes[node].find_body(hash_body(body)) for node in (1, 3, 4)] == [body] * 3
    line.network.sent_messages.clear()
    line.network.schedule_event(3, 0, line.nodes[3].add_outline, 1, 1, bytes(32), (bytes(6),), 2)
    line.network.scheduler.advance_time(0.01)
    assert line.count_messages(BodyRequest) == {(3, 1): 1}  # The next request avoids it.


def test_withheld_body_causes_few_requests(create_line):
    line, digest = create_line(4), hash_body(PRESENCES[:3])
    line.send_outline(digest, tuple(derive_operation_id(item, digest) for item in PRESENCES[:3]))
    assert line.count_messages(BodyRequest).total() == 3 * MAX_REQUEST_COUNT
    assert not any(node.find_body(digest) for node in line.nodes)


@pytest.mark.parametrize(("named", "signed"), [(PRESENCES, PRESENCES), (PRESENCES[:3], PRESENCES[:4])])
def test_outline_of_an_oversized_or_different_body_gives_none(create_line, named, signed):
    line, digest = create_line(2, PRESENCES), hash_body(signed)
    line.send_outline(digest, tuple(derive_operation_id(item, digest) for item in named))
    assert line.nodes[1].find_body(digest) is None and not line.network.other_effects


def test_requests_of_strangers_are_bounded_and_do_not_starve_a_child(create_line):
    line, body = create_line(40), PRESENCES[:15]
    line.nodes[0].list_known_operations = line.nodes[0].list_spread_operations = lambda: body
    line.nodes[0].provide_body(1, 0, lambda _: body)
    request = BodyRequest(line.nodes[0].get_outline(hash_body(body)))
    for sender in [*range(10, 40)] * 3 + [1]:
        line.network.schedule_event(0, 0, line.nodes[0].handle_request, sender, request)
    line.network.scheduler.advance_time(1)
    counts, operation_bytes = line.count_messages(OperationPush), len(msgspec.msgpack.encode(body[0]))
    assert counts.pop((0, 1)) == len(body)
    assert 0 < (counts.total() - 1) * operation_bytes <= STRANGER_COPY_COUNT * BODY_BYTES


def test_outline_that_repeats_an_id_is_rejected_before_its_body_is_encoded(create_line, monkeypatch):
    line, digest, hashed_counts = create_line(2, PRESENCES), bytes(32), []
    monkeypatch.setattr(bodies, "hash_body", lambda body: hashed_counts.append(len(body)))
    line.send_outline(digest, (derive_operation_id(PRESENCES[0], digest),) * (BODY_BYTES // 8))
    assert not hashed_counts and not line.count_messages(BodyRequest) and line.nodes[1].find_body(digest) is None


@pytest.mark.parametrize(("refused_type", "seconds"), [(BodyRequest, 100), (OperationPush, 4)])
def test_refused_messages_use_up_no_attempt(create_line, refused_type, seconds):
    line, body = create_line(2), PRESENCES[:3]
    line.network.is_refused = lambda *copy: isinstance(copy[-1], refused_type) and line.network.scheduler.now < seconds
    line.publish_body(body, PRESENCES)
    assert line.nodes[1].find_body(hash_body(body)) == body


def test_open_requests_ask_for_at_most_one_body(create_line):
    line, body = create_line(4), PRESENCES[:3]
    line.nodes[3].list_known_operations = tuple
    outline = tuple(derive_operation_id(item, hash_body(body)) for item in body)
    line.network.schedule_event(3, 0, line.nodes[3].add_outline, 1, 0, hash_body(body), outline, 0)
    line.network.scheduler.advance_time(300)
    assert line.count_messages(BodyRequest).total() == MAX_REQUEST_COUNT


def test_outline_names_the_operations_that_exceed_its_inline_limit(create_line):
    line, body = create_line(2), PRESENCES[:15]
    line.publish_body(body, ())
    outline = line.nodes[0].get_outline(hash_body(body))
    assert 0 < bodies.count_inline_bytes(outline) < BODY_BYTES / 2
    assert line.nodes[1].find_body(hash_body(body)) == body


@pytest.mark.parametrize(
    ("view", "is_reserve_short", "attendance_epoch", "is_inline"),
    [(0, True, 18, True), (1, False, 18, True), (1, True, 18, False), (1, True, 7, True)],
    ids=["first view", "small mesh", "large mesh", "overdue attendance"],
)
def test_later_leader_of_a_large_mesh_names_only_spread_operations(
    create_line, view, is_reserve_short, attendance_epoch, is_inline
):
    transfer, body = create_line(2).nodes[0], (Presence(1, 0, bytes(48)), Presence(2, 0, bytes(48)))
    state, transfer.list_spread_operations = transfer._local.state, lambda: body[:1]
    state.epoch, state.attendance_epoch, state.registry = 20, attendance_epoch, ()
    transfer._local.plan.is_reserve_short = lambda _: is_reserve_short
    assert transfer.provide_body(21, view, lambda _: body) == (body if is_inline else body[:1])
