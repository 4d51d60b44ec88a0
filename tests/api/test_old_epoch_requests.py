"""Requests for epochs that a node must fetch or recompute."""

import asyncio
import contextlib
import functools
import threading
import time
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from loom_mesh.api import history as history_module
from loom_mesh.api import http_client, restoration, resumable_work
from loom_mesh.api.history import NodeReader, RetiredRunView, create_node_history
from loom_mesh.audit import checkpoint_builder
from loom_mesh.audit.summaries import summarize_entry
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataUnavailableError
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.sync.history import repair as sync_history
from loom_mesh.sync.history.scan import Content, Holding


def test_peer_supplies_a_part_after_the_replay_has_failed(create_stored_chain, start_api, monkeypatch):
    chain, replay = create_stored_chain().append_epochs(1), MagicMock()
    part = chain.archive.read_blob(1, digest := chain.archive.read_entry(1).manifest[0].digest)
    chain.archive.store.delete_blobs([digest])
    replay.__next__.side_effect = ChainError(0, "the snapshot chunk is missing")

    def fetch_epoch(epoch, needs_delta):
        if replay.__next__.called:
            chain.archive.write_values({}, [part])
        return True

    monkeypatch.setattr(checkpoint_builder, "restore_deltas", lambda *arguments: replay)
    monkeypatch.setattr(chain, "fetch_epoch", fetch_epoch)
    path = f"/v1/checkpoints/1/parts/{digest.hex()}"
    assert b"".join(http_client.stream_response(start_api(chain), path, len(part), 60)) == part


def test_mirror_outage_gives_status_503(create_stored_chain, start_api, monkeypatch):
    chain = create_stored_chain().append_epochs(2)
    monkeypatch.setattr(chain.archive, "advance_tip", Mock(side_effect=DataUnavailableError("the mirror is down")))
    with pytest.raises(http_client.MissingDataError, match=r"503.*training data"):
        next(http_client.stream_response(start_api(chain), "/v1/checkpoints/1/weights", 2**30, 60))


def test_applying_deltas_is_limited_to_the_time_share(create_stored_chain, monkeypatch):
    chain, start_times, delta_seconds = create_stored_chain().append_epochs(3), [], 0.2

    def advance_tip(learner, tip, adopted):
        start_times.append(time.monotonic())
        time.sleep(delta_seconds)
        return chain.tips[tip.state.epoch + 1]

    async def load_tip():
        with contextlib.closing(create_node_history(NodeReader(chain), chain.learner)) as history:
            await history.load_tip(2)

    monkeypatch.setattr(restoration, "REPLAY_BURST_SECONDS", 0)
    monkeypatch.setattr(chain.archive, "advance_tip", advance_tip)
    asyncio.run(load_tip())
    assert start_times[1] - start_times[0] >= 0.99 * delta_seconds / restoration.REPLAY_TIME_SHARE


def test_retired_run_shares_the_time_share_of_the_current_run(create_stored_chain, start_api, monkeypatch):
    old, chain, start_times, delta_seconds = *(create_stored_chain().append_epochs(2) for _ in range(2)), [], 0.2

    def advance_tip(learner, tip, adopted):
        start_times.append(time.monotonic())
        time.sleep(delta_seconds)
        return chain.tips[tip.state.epoch + 1]

    monkeypatch.setattr(restoration, "REPLAY_BURST_SECONDS", 0)
    for archive in (old.archive, chain.archive):
        monkeypatch.setattr(archive, "advance_tip", advance_tip)
    chain.find_retired_run = lambda _: RetiredRunView(
        NodeReader(old), old.tip.state.epoch, old.tip.state.history_peaks, lambda *_: False
    )
    url = start_api(chain)
    for prefix in ("/v1", f"/runs/{'0' * 64}/v1"):
        assert b"".join(http_client.stream_response(url, f"{prefix}/checkpoints/1/weights", 2**30, 60))
    assert start_times[1] - start_times[0] >= 0.99 * delta_seconds / restoration.REPLAY_TIME_SHARE


def test_requests_for_old_weights_do_not_starve_the_replay(create_stored_chain, monkeypatch):
    chain = create_stored_chain().append_epochs(1)
    entry = chain.archive.read_entry(1)
    chain.archive.store.delete_blobs([entry.manifest[0].digest])
    monkeypatch.setattr(restoration.TimeBudget, "get_throttle_seconds", lambda _: 0.01)  # Others keep using it up.
    monkeypatch.setattr(restoration, "POLL_INTERVAL_SECONDS", 0.01)

    async def restore_delta():
        with contextlib.closing(create_node_history(NodeReader(chain), chain.learner)) as history:
            await history.restore_delta(summarize_entry(entry), asyncio.get_running_loop().time() + 60)

    asyncio.run(restore_delta())
    assert chain.archive.list_missing_parts(entry) == []


def test_client_reports_why_it_waits(create_stored_chain, start_api, monkeypatch, caplog):
    chain, delays = create_stored_chain(), []
    chain.status_fields = {"phase": "syncing", "is_caught_up": False}
    monkeypatch.setattr(http_client, "time", SimpleNamespace(monotonic=lambda: sum(delays), sleep=delays.append))
    with pytest.raises(http_client.NodeBusyError):
        http_client.fetch_json(start_api(chain), "/v1/checkpoints/latest", dict, 100)
    assert sum("catching up" in message for message in caplog.messages) == 2


def test_wait_for_an_unobtainable_epoch_ends_and_a_later_request_waits_again():
    outbox = Mock()
    history = sync_history.History(
        outbox, Mock(transport_key=b"key"), Mock(store=MemoryStore()), Mock(), Mock(), MagicMock(), False
    )
    extend_wait = functools.partial(history.extend_client_wait, epoch_seconds=1)
    requests = [(0, 5, True), (40, 5, True), (70, 5, False), (70, 6, True), (200, 5, True)]
    for outbox.time.return_value, epoch, expected in requests:
        assert extend_wait(epoch) == expected


@pytest.mark.parametrize(
    ("queue_name", "epoch", "has_timed_out", "expected"),
    [
        ("_share", 99, False, False),
        ("_requests", 99, False, True),
        ("_requests", 99, True, False),
        ("_requests", 5, True, True),
    ],
)
def test_only_progress_towards_an_epoch_extends_its_wait(queue_name, epoch, has_timed_out, expected):
    outbox = Mock()
    history = sync_history.History(
        outbox, Mock(transport_key=b"key"), Mock(store=MemoryStore()), Mock(), Mock(), MagicMock(), False
    )
    for outbox.time.return_value in (0, 40):
        assert history.extend_client_wait(5, epoch_seconds=1)
    if has_timed_out:
        history._requests.append(Holding(range(5, 6), Content.PROOFS))
        history._queue = history._requests
        history._skip_holding()
    history._queue = getattr(history, queue_name)
    history._queue.append(Holding(range(epoch, epoch + 1), Content.PROOFS))
    history._record_progress()
    outbox.time.return_value = 70
    assert history.extend_client_wait(5, epoch_seconds=1) == expected


def test_request_fails_if_peers_supply_neither_the_delta_nor_an_entry_for_its_replay(stored_chain):
    archive, entry = stored_chain.archive, stored_chain.archive.read_entry(3)
    archive.store.delete_blobs([entry.manifest[0].digest])
    archive.write_values({"entry/1": None})
    stored_chain.fetch_epoch = lambda *_: False

    async def restore_delta():
        with contextlib.closing(create_node_history(NodeReader(stored_chain), stored_chain.learner)) as history:
            await history.restore_delta(summarize_entry(entry), asyncio.get_running_loop().time() + 20)

    with pytest.raises(ChainError, match="the entry of epoch 1"):
        asyncio.run(restore_delta())


def test_suspension_during_a_job_does_not_block_old_epochs_for_hours(monkeypatch):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds, process_time=lambda: 0.0)
    monkeypatch.setattr(restoration, "time", clock)
    with (budget := restoration.TimeBudget()).charge_time():
        clock.seconds += 8 * 3600
    assert budget.get_throttle_seconds() <= 120


def test_slow_rebuild_gives_status_429_and_the_repeated_request_takes_it_over(stored_chain, start_api, monkeypatch):
    can_continue, applied_epochs = threading.Event(), []

    def advance_tip(learner, tip, adopted):
        applied_epochs.append(tip.state.epoch + 1)
        return can_continue.wait(120) and stored_chain.tips[tip.state.epoch + 1]

    monkeypatch.setattr(stored_chain.archive, "advance_tip", advance_tip)
    monkeypatch.setattr(resumable_work, "RESPONSE_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(resumable_work, "RESUMPTION_TIMEOUT_SECONDS", 120)
    request = start_api(stored_chain), "/v1/checkpoints/1/weights", 2**30, 30
    try:
        for _ in range(20):  # More than the limit of waiting requests.
            with pytest.raises(http_client.NodeBusyError, match="still rebuilds"):
                next(http_client.send_request(*request))
    finally:
        can_continue.set()
    assert b"".join(http_client.stream_response(*request)) and applied_epochs == [1]


def test_work_that_no_request_takes_over_is_cancelled_and_releases_its_resources(monkeypatch):
    monkeypatch.setattr(resumable_work, "RESPONSE_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(resumable_work, "RESUMPTION_TIMEOUT_SECONDS", 0.01)

    async def abandon_work():
        is_released = asyncio.Event()

        async def run_work(resources):
            resources.callback(is_released.set)
            await asyncio.Event().wait()

        with pytest.raises(restoration.RestorationPendingError):
            async with contextlib.AsyncExitStack() as resources:
                await resumable_work.ResumableWork().wait_for_result(1, run_work, resources)
        await asyncio.wait_for(is_released.wait(), 60)

    asyncio.run(abandon_work())


def test_requests_that_wait_for_old_entries_are_limited(create_stored_chain, monkeypatch):
    chain = create_stored_chain()
    chain.fetch_epoch = lambda *_: True
    monkeypatch.setattr(history_module, "MAX_WAITING_READ_COUNT", 1)
    monkeypatch.setattr(history_module, "RESTORATION_TIMEOUT_SECONDS", 3600)

    async def request_entries():
        with contextlib.closing(create_node_history(NodeReader(chain), chain.learner)) as history:
            requests = [asyncio.create_task(history.restore_entry(epoch)) for epoch in (1, 2)]
            (refused,), _ = await asyncio.wait(requests, timeout=30, return_when=asyncio.FIRST_COMPLETED)
            assert isinstance(refused.exception(), restoration.RestorationPendingError)

    asyncio.run(request_entries())
