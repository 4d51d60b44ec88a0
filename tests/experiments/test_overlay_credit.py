import random

import pytest

from experiments.overlay.byte_table import SLACK_BYTES, EdgeAllowance, MessageClass, RoleBytes
from experiments.overlay.credit import DEFERRED, REPAIR, ROUTINE, UPLOAD, VIEW, EdgeCredit, WindowCounter

CAP_BYTES, MESSAGE_BYTES = 20_000, 100
VOTES, UPLOADS = int(MessageClass.VOTES), int(MessageClass.UPLOADS)
ROLE = RoleBytes("test", [1000 * (item == MessageClass.VOTES) for item in MessageClass], 4000)


class Endpoint:
    def __init__(self, session=1, edge_count=1):
        self.counter = WindowCounter(CAP_BYTES)
        self.counter.edges = [EdgeCredit(VOTES, session) for _ in range(edge_count)]
        for edge in self.counter.edges:
            edge.allowance = EdgeAllowance(300, 400, 2000)
        self.edge = self.counter.edges[0]
        self.counter.start_window(ROLE)

    def try_send(self):
        return self.counter.try_send(self.edge, VOTES, MESSAGE_BYTES, VIEW)


def exchange_probe(sender, receiver):
    receiver.edge.handle_header(sender.edge.create_header(), 0)
    receiver.counter.try_grant(receiver.edge, MESSAGE_BYTES, VIEW)
    sender.edge.handle_header(receiver.edge.create_header(), 0)


@pytest.mark.parametrize("seed", range(20))
def test_loss_reordering_and_restarts_neither_exceed_credit_nor_deadlock(seed):
    draws, ends, in_flight = random.Random(seed), [Endpoint(), Endpoint()], []
    covered_bytes, delivered_count = [0, 0], 0
    for _ in range(1000):
        side, action = draws.randrange(2), draws.random()
        end = ends[side]
        if action < 0.01:
            ends[side], covered_bytes[side] = Endpoint(end.edge.session + 1), 0
        elif action < 0.08:
            end.counter.start_window(ROLE)
            covered_bytes[side] = 0
        elif action < 0.15:
            end.counter.try_grant(end.edge, MESSAGE_BYTES, VIEW)
        elif action < 0.55:
            byte_count = MESSAGE_BYTES * end.try_send()
            in_flight.append((1 - side, end.edge.create_header(), byte_count))
        elif in_flight:
            side, header, byte_count = in_flight.pop(draws.randrange(min(3, len(in_flight))))
            if draws.random() > 0.3 and ends[side].edge.handle_header(header, byte_count):
                covered_bytes[side] += byte_count
                delivered_count += byte_count > 0
        assert covered_bytes[side] <= ends[side].edge.window_bytes <= ends[side].counter.charged_bytes <= CAP_BYTES
    assert delivered_count > 10
    for sender, receiver in (ends, ends[::-1]):
        for end in ends:
            end.counter.start_window(ROLE)
        for _ in range(2):
            exchange_probe(sender, receiver)
        assert sender.try_send()
        assert receiver.edge.handle_header(sender.edge.create_header(), MESSAGE_BYTES)


def test_lagging_receiver_gets_one_window_of_bytes():
    sender, receiver, sent_count = Endpoint(), Endpoint(), 0
    for _ in range(50):
        sender.counter.start_window(ROLE)
        exchange_probe(sender, receiver)
        while sender.try_send():
            sent_count += 1
    assert sent_count * MESSAGE_BYTES == receiver.edge.allowance.max_bytes


def test_datagram_beyond_credit_or_with_a_repeated_counter_is_not_covered():
    sender, receiver = Endpoint(), Endpoint()
    exchange_probe(sender, receiver)
    assert sender.try_send()
    header = sender.edge.create_header()
    assert receiver.edge.handle_header(header, MESSAGE_BYTES)
    assert not receiver.edge.handle_header(header, MESSAGE_BYTES)
    sender.edge.sent_bytes += 1000
    assert not receiver.edge.handle_header(sender.edge.create_header(), 1000)


def test_less_urgent_charges_leave_the_reserve_and_the_slack():
    counter, totals = Endpoint().counter, []
    for urgency in (DEFERRED, UPLOAD, ROUTINE, REPAIR, VIEW):
        while counter.try_charge(UPLOADS, 10, urgency):
            pass
        totals.append(counter.charged_bytes)
    assert totals == sorted(set(totals))
    assert totals[-1] - totals[1] >= ROLE.reserve_bytes
    assert counter.try_charge(VOTES, 700, DEFERRED)
    assert counter.charged_bytes <= CAP_BYTES - SLACK_BYTES


def test_peer_that_claims_urgency_takes_only_its_share_of_the_reserve():
    counter = Endpoint(edge_count=2).counter
    hostile_edge, honest_edge = counter.edges
    while counter.try_charge(VOTES, 10, ROUTINE):
        pass
    while counter.try_grant(hostile_edge, hostile_edge.outstanding_bytes + MESSAGE_BYTES, VIEW):
        pass
    assert hostile_edge.outstanding_bytes == 700
    assert counter.try_grant(honest_edge, 700, VIEW)


def test_open_request_is_charged_in_each_window_and_only_a_refusal_refunds_it():
    counter = Endpoint().counter
    standing_bytes = counter.charged_bytes
    assert counter.try_request("refused", UPLOADS, 500, ROUTINE)
    assert counter.try_request("expired", UPLOADS, 70, ROUTINE)
    counter.start_window(ROLE)
    assert counter.charged_bytes == standing_bytes + 570
    counter.end_request("refused", is_refused=True)
    counter.end_request("expired", is_refused=False)
    assert counter.charged_bytes == standing_bytes + 70


def test_edge_that_expired_before_its_first_datagram_gets_credit_again():
    sender, receiver = Endpoint(), Endpoint()
    sender.edge.handle_header(receiver.edge.create_header(), 0)
    sender.edge.release_credit()
    receiver.edge.expire_credit()
    receiver.counter.start_window(ROLE)
    assert receiver.counter.charged_bytes == 0
    exchange_probe(sender, receiver)
    assert sender.try_send()
    assert receiver.edge.handle_header(sender.edge.create_header(), MESSAGE_BYTES)
