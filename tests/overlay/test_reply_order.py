from loom_mesh.overlay.reply_order import MAX_TIMEOUT_FACTOR, ReplyOrder

TIMEOUT_SECONDS = 4


def test_replies_to_earlier_requests_restart_the_timeout():
    order = ReplyOrder()
    assert order.compute_deadline(10, TIMEOUT_SECONDS) == 14
    order.record_reply(10, 11)
    assert order.compute_deadline(10, TIMEOUT_SECONDS) == 11 + TIMEOUT_SECONDS
    order.record_reply(9, 15)
    assert order.compute_deadline(10, TIMEOUT_SECONDS) == 15 + 2 * 6


def test_late_reply_lengthens_the_timeout_up_to_a_bound_and_until_a_prompt_one():
    order = ReplyOrder()
    order.record_reply(0, 1000)
    assert order.compute_deadline(1000, TIMEOUT_SECONDS) == 1000 + MAX_TIMEOUT_FACTOR * TIMEOUT_SECONDS
    order.record_reply(1000, 1001)
    assert order.compute_deadline(1000, TIMEOUT_SECONDS) == 1001 + TIMEOUT_SECONDS


def test_overtaken_request_keeps_its_first_deadline():
    order = ReplyOrder()
    order.record_reply(13, 13.5)
    order.record_reply(0, 100)
    assert order.compute_deadline(10, TIMEOUT_SECONDS) == 10 + TIMEOUT_SECONDS
