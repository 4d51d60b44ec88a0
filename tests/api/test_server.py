import asyncio
import contextlib
import http.client
import json
import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from types import SimpleNamespace
from unittest.mock import Mock
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from loom_mesh.api import chain_routes, history, http_client, http_server, restoration
from loom_mesh.api.history import History, NodeReader, create_node_history
from loom_mesh.api.monitor import MAX_LOSS_POINT_COUNT, select_loss_epochs
from loom_mesh.audit import checkpoint_builder
from loom_mesh.audit.summaries import summarize_entry
from loom_mesh.learning.data.config import DataUnavailableError


def send_request(url, path, method="GET"):
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=120)) as connection:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read()


def get_json(url, path):
    status, body = send_request(url, path)
    assert status == 200, body
    return json.loads(body)


def open_socket(url):
    return socket.create_connection(("127.0.0.1", urlsplit(url).port), timeout=120)


def test_checkpoints_form_a_chain_from_the_run_id(stored_chain, start_api):
    url = start_api(stored_chain)
    checkpoints = [get_json(url, f"/v1/checkpoints/{epoch}") for epoch in range(7)]
    hashes = [tip.state.block_hash.hex() for tip in stored_chain.tips]
    assert [checkpoint["hash"] for checkpoint in checkpoints] == hashes
    assert [checkpoint["parent"] for checkpoint in checkpoints] == [None, stored_chain.run_id, *hashes[1:-1]]
    assert checkpoints[3]["certificate"]["signer_count"] == 4
    assert get_json(url, "/v1/checkpoints/latest") == checkpoints[6]


def test_weights_of_every_epoch_are_served_in_any_order(stored_chain, start_api):
    url = start_api(stored_chain)
    for epoch in (6, 2, 3, 5, 0, 4, 1):
        expected = b"".join(stored_chain.learner.serialize_checkpoint(stored_chain.tips[epoch].checkpoint))
        assert send_request(url, f"/v1/checkpoints/{epoch}/weights") == (200, expected)


def test_stored_entry_after_the_tip_is_not_served(stored_chain, start_api):
    stored_chain.tips.pop()
    url = start_api(stored_chain)
    for path in ("/v1/checkpoints/6", "/v1/checkpoints/6/weights"):
        status, body = send_request(url, path)
        assert (status, b"finalized_epoch=5" in body) == (404, True)


def test_node_that_is_catching_up_serves_only_numbered_epochs(stored_chain, start_api):
    stored_chain.status_fields = {"phase": "syncing", "is_caught_up": False}
    url = start_api(stored_chain)
    for path in ("/v1/checkpoints/latest", "/v1/checkpoints/latest/weights", "/v1/credits"):
        status, body = send_request(url, path)
        assert (status, b"catching up" in body) == (503, True)
    for path in ("/v1/checkpoints/6", "/v1/checkpoints/6/weights", "/v1/status"):
        assert send_request(url, path)[0] == 200


def test_client_waits_for_a_node_that_catches_up(create_stored_chain, start_api, monkeypatch):
    chain = create_stored_chain()
    chain.status_fields = {"phase": "syncing", "is_caught_up": False}
    clock = SimpleNamespace(monotonic=lambda: 0, sleep=lambda seconds: chain.status_fields.clear())
    monkeypatch.setattr(http_client, "time", clock)
    assert http_client.fetch_json(start_api(chain), "/v1/checkpoints/latest", dict)["epoch"] == 0


def test_missing_deltas_are_recomputed(stored_chain, start_api):
    archive, url = stored_chain.archive, start_api(stored_chain)
    digests = {epoch: archive.read_entry(epoch).manifest[0].digest for epoch in (2, 3, 6)}
    expected_part = archive.read_blob(6, digests[6])
    archive.store.delete_blobs(digests.values())
    assert send_request(url, f"/v1/blobs/{digests[6].hex()}")[0] == 404
    assert send_request(url, f"/v1/checkpoints/6/parts/{digests[6].hex()}") == (200, expected_part)
    archive.store.delete_blobs(digests.values())
    expected_weights = b"".join(stored_chain.learner.serialize_checkpoint(stored_chain.tips[3].checkpoint))
    assert send_request(url, "/v1/checkpoints/3/weights") == (200, expected_weights)


def test_missing_delta_that_does_not_replay_is_reported_with_its_epoch(create_stored_chain, start_api):
    chain = create_stored_chain().append_epochs(1)
    chain.append_epoch(forged_group=0)
    chain.append_epochs(2)
    chain.archive.store.delete_blobs([chain.archive.read_entry(2).manifest[0].digest])
    status, body = send_request(start_api(chain), "/v1/checkpoints/3/weights")
    assert (status, json.loads(body)["error"][:8]) == (503, "epoch 2:")


def test_invalid_requests_get_client_errors(create_stored_chain, start_api):
    url = start_api(create_stored_chain())
    expected_statuses = {
        ("GET", "/v1/checkpoints/-1"): 400,
        ("GET", "/v1/checkpoints/" + "9" * 5000): 400,
        ("GET", "/v1/blobs/xyz"): 400,
        ("GET", "/v1/checkpoints/latest?epoch=0"): 400,
        ("GET", "/v1/credits?epoch=0&epoch=1"): 400,
        ("GET", "/v1/credits?epoch="): 400,
        ("GET", f"/runs/{'0' * 64}/v1/credits?last_epoch=1"): 400,
        ("GET", "/v1/credits?epoch=1"): 404,
        ("GET", "/v1/blobs/" + "0" * 64): 404,
        ("GET", "/../server.py"): 404,
        ("GET", "*"): 404,
        ("POST", "/v1/status"): 405,
        ("HEAD", "/?query"): 200,
    }
    assert {
        (method, path): send_request(url, path, method)[0] for method, path in expected_statuses
    } == expected_statuses
    for request, expected in ((b"\x00\xff\r\n\r\n", b"400"), (b"a" * (http_server.MAX_REQUEST_BYTES + 1), b"431")):
        with open_socket(url) as connection:
            connection.sendall(request)
            assert connection.recv(12) == b"HTTP/1.1 " + expected


def test_credits_list_keys_and_honor_the_epoch(create_stored_chain, start_api):
    chain = create_stored_chain(names=("ada", "ada", "cyd", "dee")).append_epochs(2)
    chain.tips[-1] = chain.tip._replace(state=replace(chain.tip.state, credits=(1, 2, 3, 4)))
    url = start_api(chain)
    for query, epoch, credits in (("", 2, (1, 2, 3, 4)), ("?epoch=1", 1, (0, 0, 0, 0))):
        document = get_json(url, f"/v1/credits{query}")
        expected = {key.public_key.hex(): credit for key, credit in zip(chain.keys, credits, strict=True)}
        assert document["epoch"] == epoch
        assert {node["public_key"]: node["credit"] for node in document["nodes"]} == expected


def test_connections_are_bounded(create_stored_chain, start_api, monkeypatch):
    monkeypatch.setattr(http_server, "MAX_CONNECTION_COUNT", 2)
    url = start_api(create_stored_chain())
    with open_socket(url) as first, open_socket(url), open_socket(url) as excess:
        assert excess.recv(1) == b""
        first.sendall(b"GET /v1/status HTTP/1.0\r\n\r\n")
        assert first.recv(12) == b"HTTP/1.1 200"


def test_idle_connection_times_out(create_stored_chain, start_api, monkeypatch):
    monkeypatch.setattr(http_server, "REQUEST_TIMEOUT_SECONDS", 0.01)
    with open_socket(start_api(create_stored_chain())) as connection:
        assert connection.recv(12) == b"HTTP/1.1 408"


def test_blocked_rebuild_bounds_its_queue_and_leaves_other_routes_working(stored_chain, start_api, monkeypatch):
    can_continue, advance_tip = threading.Event(), stored_chain.archive.advance_tip
    monkeypatch.setattr(
        stored_chain.archive, "advance_tip", lambda *args: can_continue.wait(120) and advance_tip(*args)
    )
    monkeypatch.setattr(chain_routes, "MAX_HISTORY_REQUEST_COUNT", 3)
    url = start_api(stored_chain)
    with ThreadPoolExecutor(4) as executor:
        responses = as_completed([executor.submit(send_request, url, "/v1/checkpoints/1/weights") for _ in range(4)])
        assert next(responses).result()[0] == 429
        assert get_json(url, "/v1/status")["finalized_epoch"] == get_json(url, "/v1/credits")["epoch"] == 6
        assert send_request(url, "/v1/checkpoints/latest/weights")[0] == 200
        can_continue.set()
        assert [response.result()[0] for response in responses] == [200] * 3


def delete_part(chain, epoch):
    """Return the API path of the deleted part."""
    digest = chain.archive.read_entry(epoch).manifest[0].digest
    chain.archive.store.delete_blobs([digest])
    return f"/v1/checkpoints/{epoch}/parts/{digest.hex()}"


def test_requests_for_missing_parts_are_bounded(create_stored_chain, start_api, monkeypatch):
    chain, can_continue = create_stored_chain().append_epochs(1), threading.Event()
    compute_update = chain.learner.compute_update
    monkeypatch.setattr(chain.learner, "compute_update", lambda *args: can_continue.wait(120) and compute_update(*args))
    monkeypatch.setattr(chain_routes, "MAX_HISTORY_REQUEST_COUNT", 3)
    url, path = start_api(chain), delete_part(chain, 1)
    stored_digest = chain.archive.read_entry(1).manifest[1].digest
    with ThreadPoolExecutor(4) as executor:
        responses = as_completed([executor.submit(send_request, url, path) for _ in range(4)], timeout=60)
        try:
            assert next(responses).result()[0] == 429
            assert send_request(url, f"/v1/checkpoints/1/parts/{stored_digest.hex()}")[0] == 200
        finally:
            can_continue.set()
        assert [response.result()[0] for response in responses] == [200] * 3


def test_delta_that_is_pruned_during_a_request_is_restored(stored_chain, start_api, monkeypatch):
    advance_tip, pruned_epochs = stored_chain.archive.advance_tip, [1]

    def prune_and_advance(*arguments):
        if pruned_epochs:
            delete_part(stored_chain, pruned_epochs.pop())
        return advance_tip(*arguments)

    monkeypatch.setattr(stored_chain.archive, "advance_tip", prune_and_advance)
    expected = b"".join(stored_chain.learner.serialize_checkpoint(stored_chain.tips[1].checkpoint))
    assert send_request(start_api(stored_chain), "/v1/checkpoints/1/weights") == (200, expected)
    assert not pruned_epochs


def test_data_errors_name_no_path_or_mirror(stored_chain, start_api, monkeypatch, caplog):
    message = "No such file: '/private/shards'; http://private/shards returned HTTP status 500"
    stored_chain.status_fields = {"data_error": message}
    monkeypatch.setattr(
        stored_chain.learner, "compute_validation_loss", Mock(side_effect=DataUnavailableError(message))
    )
    url = start_api(stored_chain)
    while not (loss_error := get_json(url, "/v1/losses")["error"]):
        time.sleep(0.01)
    for text in (get_json(url, "/v1/status")["data_error"], loss_error):
        assert "HTTP status 500" in text and "private" not in text
    assert message in caplog.text


def test_slow_replay_times_out_and_repeated_requests_continue_it(stored_chain, start_api, monkeypatch):
    learner, can_continue, replayed_tasks = stored_chain.learner, threading.Event(), []

    def compute_update(base, task, residual, compute=learner.compute_update):
        replayed_tasks.append((task.epoch, task.group))
        return can_continue.wait(120) and compute(base, task, residual)

    monkeypatch.setattr(learner, "compute_update", compute_update)
    monkeypatch.setattr(history, "RESTORATION_TIMEOUT_SECONDS", 0.02)
    monkeypatch.setattr(http_client, "_RETRY_INTERVAL_SECONDS", 0.01)
    for epoch in (1, 2, 3):
        delete_part(stored_chain, epoch)
    url = start_api(stored_chain)
    request = url, "/v1/checkpoints/3/weights", 2**30, 120
    try:
        for _ in range(2):
            with pytest.raises(http_client.NodeBusyError, match="lacks the delta of epoch 1"):
                next(http_client.send_request(*request))
        assert send_request(url, "/v1/checkpoints/5/weights")[0] == 200
    finally:
        can_continue.set()
    expected = b"".join(learner.serialize_checkpoint(stored_chain.tips[3].checkpoint))
    assert b"".join(http_client.stream_response(*request)) == expected
    assert replayed_tasks == [(epoch, group) for epoch in (1, 2, 3) for group in (0, 1)]


@pytest.mark.slow
def test_replay_stops_after_its_burst_until_the_budget_refills(stored_chain, start_api, monkeypatch):
    clock, step_times = SimpleNamespace(seconds=0.0), []

    def restore_deltas(*arguments):
        while True:
            step_times.append(clock.seconds)
            clock.seconds += 2 * restoration.REPLAY_BURST_SECONDS
            yield 0

    monkeypatch.setattr(checkpoint_builder, "restore_deltas", restore_deltas)
    monkeypatch.setattr(
        restoration, "time", SimpleNamespace(monotonic=lambda: clock.seconds, process_time=lambda: clock.seconds)
    )
    monkeypatch.setattr(history, "RESTORATION_TIMEOUT_SECONDS", 0.1)
    url, path = start_api(stored_chain), delete_part(stored_chain, 1)
    refill_seconds = restoration.REPLAY_BURST_SECONDS / restoration.REPLAY_TIME_SHARE
    for clock.seconds, expected in ((0, [0]), (refill_seconds - 1, [0]), (refill_seconds, [0, refill_seconds])):
        while send_request(url, path)[0] == 429 and len(step_times) < len(expected):
            pass
        assert step_times == expected


def test_restoration_is_cancelled_when_its_client_disconnects(create_stored_chain, start_api, monkeypatch):
    chain, has_started, is_cancelled = create_stored_chain().append_epochs(1), threading.Event(), threading.Event()

    async def wait_for_cancellation(history, entry):
        has_started.set()
        try:
            await asyncio.Event().wait()
        finally:
            is_cancelled.set()

    monkeypatch.setattr(History, "restore_delta", wait_for_cancellation)
    monkeypatch.setattr(http_server, "HALF_CLOSE_TIMEOUT_SECONDS", 0.01)
    with open_socket(start_api(chain)) as connection:
        connection.sendall(f"GET {delete_part(chain, 1)} HTTP/1.0\r\n\r\n".encode())
        assert has_started.wait(60)
    assert is_cancelled.wait(60)


def test_half_closed_connection_gets_its_response(create_stored_chain, start_api):
    with open_socket(start_api(create_stored_chain())) as connection:
        connection.sendall(b"GET /v1/genesis HTTP/1.0\r\n\r\n")
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(12) == b"HTTP/1.1 200"


def test_metrics_are_in_the_prometheus_format(stored_chain, start_api):
    text = send_request(start_api(stored_chain), "/metrics")[1].decode()
    assert re.fullmatch(r'(# HELP (\w+) .+\n# TYPE \2 (gauge|counter)\n(\2(\{\w+="\w+"\})? [\d.e-]+\n)+)+', text)
    assert {"loom_finalized_epoch 6", 'loom_phase{phase="voting"} 1'} <= set(text.splitlines())


def test_loss_points_are_bounded_and_reused():
    for latest_epoch in range(1, 3000):
        epochs = select_loss_epochs(latest_epoch)
        assert min(latest_epoch, MAX_LOSS_POINT_COUNT // 2) <= len(epochs) <= MAX_LOSS_POINT_COUNT
        assert set(epochs) <= {latest_epoch, *select_loss_epochs(latest_epoch - 1)}


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="requires IPv6")
def test_api_listens_on_ipv6(create_stored_chain, start_api):
    assert get_json(start_api(create_stored_chain(), "::1"), "/v1/status")["name"] == "ada"


@pytest.mark.parametrize("request_count", [2, 3, 4])
def test_concurrent_requests_restore_the_latest_delta(create_stored_chain, request_count):
    chain = create_stored_chain().append_epochs(1)
    delete_part(chain, 1)
    entry = chain.archive.read_entry(1)

    async def restore_concurrently():
        with contextlib.closing(create_node_history(NodeReader(chain), chain.learner)) as chain_history:
            await asyncio.gather(*(chain_history.restore_delta(summarize_entry(entry)) for _ in range(request_count)))

    asyncio.run(restore_concurrently())
    assert chain.archive.list_missing_parts(entry) == []


@pytest.mark.parametrize("iteration_count", range(8))
def test_connection_that_arrives_during_the_stop_never_reaches_the_handler(iteration_count):
    """asyncio needs several iterations of the event loop to pass an accepted connection to the server."""
    late_requests, is_stopped = [], False

    async def handle_request(target, resources):
        if is_stopped:
            late_requests.append(target)
        return http_server.Response(b"")

    async def stop_during_request(connection):
        nonlocal is_stopped
        async with http_server.serve_http(handle_request, ("127.0.0.1", 0)) as address:
            connection.connect(address)
            connection.sendall(b"GET / HTTP/1.1\r\nHost: node\r\n\r\n")
            for _ in range(iteration_count):
                await asyncio.sleep(0)
        is_stopped = True
        for _ in range(20):
            await asyncio.sleep(0)

    with socket.socket() as connection:
        asyncio.run(stop_during_request(connection))
    assert not late_requests


def test_target_in_absolute_form_is_served(stored_chain, start_api):
    url = start_api(stored_chain)
    assert get_json(url, f"{url}/v1/credits?epoch=2")["epoch"] == 2
    assert send_request(url, url)[0] == 200


def test_client_that_expects_status_100_gets_it():
    async def handle_request(request, resources):
        return http_server.Response(request.body)

    async def post_body():
        async with http_server.serve_requests(handle_request, ("127.0.0.1", 0), "--api", allows_post=True) as address:
            reader, writer = await asyncio.open_connection(*address)
            with contextlib.closing(writer):
                writer.write(b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\nExpect: 100-continue\r\n\r\n")
                assert (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 100")
                writer.write(b"body")
                assert (await reader.read()).endswith(b"body")

    asyncio.run(post_body())
