"""An observer follows stored chains through their HTTP API, one step at a time."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.api import http_client
from loom_mesh.api.client import MeshClient
from loom_mesh.api.history import RetiredRunView
from loom_mesh.api.http_client import ApiError, stream_response
from loom_mesh.api.monitor import Monitor
from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.api.status import TrainingStatus
from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.chain.records import PaceDeclaration, Upgrade, list_part_digests
from loom_mesh.chain.transition import ChainRules
from loom_mesh.node import clock as node_clock
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.options import NodeOptions
from loom_mesh.observer import clock as observer_clock
from loom_mesh.observer import sources
from loom_mesh.observer.loss_check import LossCheck
from loom_mesh.observer.replica import UntrustedStoreError
from loom_mesh.observer.runtime import create_follower, serve_observer_api
from loom_mesh.storage.archive import Archive

UNREACHABLE_URL = "http://127.0.0.1:1"


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(observer_clock, "get_time", clock.monotonic)
    return clock


@pytest.fixture
def open_observer(tmp_path):
    """A second call stands for a restart."""
    (path := tmp_path / "observer").mkdir()
    with contextlib.ExitStack() as cleanup:

        def open_follower(chain, *urls, checkpoint=None, keeps_history=False):
            cleanup.close()
            archive = Archive(ChainRules(chain.genesis), cleanup.enter_context(DataDirectory(path).open_store()))
            options = NodeOptions(path, keeps_history=keeps_history, loss_interval_epochs=8)
            follower = create_follower(archive, chain.learner, urls, checkpoint, options)
            follower.learner = chain.learner
            return follower

        yield open_follower


def run_steps(follower, clock, elapsed_seconds=2):
    clock.now += elapsed_seconds
    for source in follower.sources:
        follower.poll_source(source)
    while follower.advance_tip():
        pass
    return follower.get_status()


def request_route(follower, path):
    async def send_request():
        async with serve_observer_api(Monitor(follower, follower.learner), follower, ("127.0.0.1", 0)) as (host, port):
            return await asyncio.to_thread(b"".join, http_client.send_request(f"http://{host}:{port}", path, 2**24, 60))

    return asyncio.run(send_request())


def get_checkpoint(chain, epoch):
    return epoch, chain.tips[epoch].state.block_hash


def serialize_weights(chain, tip):
    return b"".join(chain.learner.serialize_checkpoint(tip.checkpoint))


def has_delta(follower, chain, epoch):
    return all(map(follower.archive.store.has_blob, list_part_digests(chain.archive.read_entry(epoch).manifest)))


def test_observer_skips_follows_restarts_and_serves_old_epochs(stored_chain, start_api, open_observer, clock):
    url = start_api(stored_chain)
    follower = open_observer(stored_chain, url, checkpoint=get_checkpoint(stored_chain, 5))
    assert (follower.get_status().phase, run_steps(follower, clock).phase) == ("syncing", "observing")
    assert follower.archive.find_entry(2) is None
    stored_chain.append_epochs(3)
    status = run_steps(follower, clock)
    assert (status.finalized_epoch, status.stall_reason, status.source_warnings) == (9, None, ())

    follower = open_observer(stored_chain, url, checkpoint=get_checkpoint(stored_chain, 1))
    assert serialize_weights(stored_chain, follower.tip) == serialize_weights(stored_chain, stored_chain.tip)
    assert not follower.get_status().is_caught_up and run_steps(follower, clock).is_caught_up
    (thread := threading.Thread(target=follower.fetch_history)).start()
    try:
        client = MeshClient(observer_url := start_api(follower), stored_chain.run_id)
        assert client.fetch_checkpoint().hash == stored_chain.tip.state.block_hash.hex()
        weights = b"".join(stream_response(observer_url, "/v1/checkpoints/2/weights", 2**24, 60))
        assert weights == serialize_weights(stored_chain, stored_chain.tips[2])
    finally:
        follower.request_stop()
        thread.join()


def test_whole_history_verifies_in_the_directory(stored_chain, start_api, open_observer, clock):
    follower = open_observer(stored_chain, start_api(stored_chain), keeps_history=True)
    assert run_steps(follower, clock).lacks_history
    while follower.advance_history():
        pass
    assert not follower.get_status().lacks_history
    assert all(has_delta(follower, stored_chain, epoch) for epoch in range(1, 7))
    assert follower.archive.read_state(2).block_hash == stored_chain.tips[2].state.block_hash


@pytest.mark.parametrize("keeps_history", [False, True])
def test_old_deltas_are_deleted_unless_kept(create_stored_chain, start_api, open_observer, clock, keeps_history):
    chain = create_stored_chain(snapshot_interval_epochs=1)
    follower = open_observer(chain, start_api(chain), keeps_history=keeps_history)
    follower.archive.layout.snapshot_bytes = 0
    for _ in range(16):
        run_steps(follower, clock)
        chain.append_epoch()
    assert run_steps(follower, clock).finalized_epoch == 16
    assert (has_delta(follower, chain, 3), has_delta(follower, chain, 9)) == (keeps_history, True)


def test_observer_far_behind_skips_again(create_stored_chain, start_api, open_observer, clock):
    chain = create_stored_chain(snapshot_interval_epochs=1).append_epochs(2)
    follower = open_observer(chain, start_api(chain))
    run_steps(follower, clock)
    chain.append_epochs(10)
    assert run_steps(follower, clock).finalized_hash == chain.tip.state.block_hash.hex()
    assert follower.archive.find_entry(5) is None


@pytest.mark.parametrize("lie", ["epoch", "certificate", "delta"])
def test_lying_source_is_named_and_another_is_used(stored_chain, start_api, open_observer, clock, monkeypatch, lie):
    liar = SimpleNamespace(archive=stored_chain.archive, learner=stored_chain.learner, fetch_epoch=lambda *_: False)
    claims = {"finalized_epoch": 6}
    liar.tip, liar.get_status = stored_chain.tip, lambda: replace(stored_chain.get_status(), **claims)
    follower = open_observer(stored_chain, liar_url := start_api(liar), start_api(stored_chain))
    run_steps(follower, clock)
    entry = stored_chain.append_epochs(1).archive.read_entry(7)
    liar.tip, claims["finalized_epoch"] = stored_chain.tip, 10**6 if lie == "epoch" else 7
    forged = replace(
        entry, certificate=replace(entry.certificate, aggregate=follower.archive.read_entry(6).certificate.aggregate)
    )
    if lie != "epoch":
        name, value = (
            ("fetch_entry", msgspec.msgpack.encode(forged)) if lie == "certificate" else ("_fetch_bytes", b"x")
        )
        fetch = getattr(RemoteNode, name)
        monkeypatch.setattr(RemoteNode, name, lambda self, *rest: value if self.url == liar_url else fetch(self, *rest))
    status = run_steps(follower, clock)
    assert (status.finalized_hash, status.is_caught_up) == (stored_chain.tip.state.block_hash.hex(), True)
    assert [warning[:8] for warning in status.source_warnings] == ["source 1"]
    assert "127.0.0.1" not in status.source_warnings[0]


@pytest.fixture
def slow_routes(monkeypatch, clock):
    """By a source's URL and a part of a route, the seconds of its response and whether its bytes are false."""
    routes, send_request = {}, http_client._read_body
    monkeypatch.setattr(http_client, "time", clock)

    def send_slow_request(url, path, *limits):
        duration_seconds, is_false = next(
            (routes[key] for key in routes if key[0] == url and key[1] in path), (0, False)
        )
        data = b"".join(send_request(url, path, *limits))
        for index in range(100):
            clock.now += duration_seconds / 100
            chunk = data[index * len(data) // 100 : (index + 1) * len(data) // 100]
            yield b"\xff" * len(chunk) if is_false else chunk

    monkeypatch.setattr(http_client, "_read_body", send_slow_request)
    return routes


@pytest.mark.parametrize("route", ["/state", "/weights"])
@pytest.mark.parametrize("honest_epochs", [0, 10])
def test_slow_false_responses_do_not_keep_an_observer_stale(
    stored_chain, start_api, open_observer, clock, slow_routes, route, honest_epochs
):
    *liar_urls, honest_url = urls = [start_api(stored_chain) for _ in range(3)]
    epoch_seconds = stored_chain.genesis.plan.nominal_epoch_seconds
    slow_routes.update({(url, route): (100 * epoch_seconds, True) for url in liar_urls})
    slow_routes[honest_url, route] = honest_epochs * epoch_seconds, False
    follower = open_observer(stored_chain, *urls)
    while follower.tip.state.epoch < 6 and clock.now < 100 * epoch_seconds:
        run_steps(follower, clock)
    assert follower.tip.state.epoch == 6 and clock.now < (10 + 7 * honest_epochs) * epoch_seconds
    assert list(follower._replica._download_directory.glob("*.partial")) == []


def test_slow_false_response_does_not_block_an_old_epoch(stored_chain, start_api, open_observer, clock, slow_routes):
    follower = open_observer(stored_chain, liar_url := start_api(stored_chain), start_api(stored_chain))
    run_steps(follower, clock)
    epoch_seconds = stored_chain.genesis.plan.nominal_epoch_seconds
    slow_routes[liar_url, "/parts"] = 100 * epoch_seconds, True
    assert follower.fetch_epoch(2, needs_delta=True) and follower.advance_history()
    assert has_delta(follower, stored_chain, 2) and clock.now < 5 * epoch_seconds


def test_vanished_and_halted_sources_are_reported_as_stale(stored_chain, start_api, open_observer, clock, monkeypatch):
    follower = open_observer(stored_chain, start_api(stored_chain))
    run_steps(follower, clock)
    status = run_steps(follower, clock, 3600)
    assert status.is_caught_up and "stale: no source has an epoch after 6" in status.stall_reason

    def refuse_request(*arguments):
        raise ApiError("connection refused")

    with monkeypatch.context() as patch:
        patch.setattr(sources, "fetch_json", refuse_request)
        assert run_steps(follower, clock).source_warnings == ("the source does not answer",)
        status = run_steps(follower, clock, 3600)
        assert not status.is_caught_up and "no source supplies" in status.stall_reason
    latest = stored_chain.tips.pop()
    assert "is at epoch 5, before epoch 6" in run_steps(follower, clock, 3600).stall_reason
    stored_chain.tips.append(latest)
    stored_chain.append_epoch()
    status = run_steps(follower, clock)
    assert (status.finalized_epoch, status.stall_reason, status.source_warnings) == (7, None, ())


def test_certified_fork_is_reported_and_not_followed(create_stored_chain, start_api, open_observer, clock):
    chain, fork = create_stored_chain().append_epochs(3), create_stored_chain().append_epochs(2)
    fork.append_epoch(contributors=[(), ()])
    fork.append_epochs(2)
    run_steps(open_observer(chain, start_api(chain)), clock)
    status = run_steps(open_observer(chain, start_api(fork)), clock)
    assert status.finalized_hash == chain.tip.state.block_hash.hex() and "fork" in status.source_warnings[0]
    status = run_steps(open_observer(chain, start_api(fork), checkpoint=get_checkpoint(fork, 5)), clock)
    assert status.finalized_hash == chain.tip.state.block_hash.hex() and "fork" in status.source_warnings[0]
    with pytest.raises(UntrustedStoreError, match="epoch=3"):
        run_steps(open_observer(chain, start_api(chain), checkpoint=get_checkpoint(fork, 3)), clock)


def test_history_without_the_trusted_checkpoint_is_refused(stored_chain, start_api, open_observer, clock):
    status = run_steps(open_observer(stored_chain, start_api(stored_chain), checkpoint=(3, bytes(32))), clock)
    assert (status.finalized_epoch, status.is_caught_up, "epoch 3" in status.source_warnings[0]) == (0, False, True)


def test_certified_weights_root_that_the_delta_does_not_give_stops_the_tip(
    stored_chain, start_api, open_observer, clock
):
    follower = open_observer(stored_chain, start_api(stored_chain))
    run_steps(follower, clock)
    stored_chain.append_epoch(weights_root=bytes(32))
    status = run_steps(follower, clock)
    assert (status.finalized_epoch, "the weights have root" in status.source_warnings[0]) == (6, True)


def test_migrated_source_supplies_the_last_epochs_and_is_not_followed_further(
    create_stored_chain, start_api, open_observer, clock
):
    chain, successor = create_stored_chain().append_epochs(3), create_stored_chain(names=("a", "b", "c", "d"))
    run_steps(open_observer(chain, start_api(chain)), clock)
    peaks = chain.append_epochs(2).tip.state.history_peaks
    successor.find_retired_run = lambda _: None
    follower = open_observer(chain, start_api(successor))
    assert "does not serve this run" in run_steps(follower, clock).source_warnings[0]
    retired = RetiredRunView(LiveReader(chain.genesis, chain.archive.store), 5, peaks, chain.fetch_epoch)
    successor.find_retired_run = lambda _: retired
    status = run_steps(follower, clock)
    assert (status.run_id, status.finalized_epoch, status.source_warnings) == (chain.run_id, 5, ())
    assert successor.run_id in status.upgrade_notice and "migrated" in run_steps(follower, clock, 3600).stall_reason


def test_upgrade_names_the_release(stored_chain, open_observer):
    follower = open_observer(stored_chain, UNREACHABLE_URL)
    state = replace(follower.tip.state, is_finished=True, upgrade=Upgrade(4, "0.5.0"))
    follower._replica.tip = follower.tip._replace(state=state)
    assert "install loom-mesh 0.5.0" in follower.get_status().upgrade_notice


def test_stored_chain_is_compared_with_the_trusted_checkpoint_without_a_source(
    stored_chain, start_api, open_observer, clock
):
    run_steps(open_observer(stored_chain, start_api(stored_chain)), clock)
    with pytest.raises(UntrustedStoreError, match="epoch=5"):
        open_observer(stored_chain, UNREACHABLE_URL, checkpoint=(5, bytes(32)))


@pytest.mark.parametrize("epoch", [1, 7], ids=["skipped", "later"])
def test_no_epoch_is_served_until_the_trusted_checkpoint_is_proven(
    stored_chain, start_api, open_observer, clock, epoch
):
    run_steps(open_observer(stored_chain, url := start_api(stored_chain)), clock)
    checkpoint = get_checkpoint(stored_chain.append_epochs(1), epoch)
    follower = open_observer(stored_chain, UNREACHABLE_URL, checkpoint=checkpoint)
    assert "--trusted-checkpoint" in run_steps(follower, clock, 3600).stall_reason
    with pytest.raises(ApiError, match=r"503.*--trusted-checkpoint"):
        request_route(follower, "/v1/checkpoints/6")
    assert run_steps(open_observer(stored_chain, url, checkpoint=checkpoint), clock).is_caught_up
    follower = open_observer(stored_chain, UNREACHABLE_URL, checkpoint=checkpoint)  # The proof is stored.
    assert request_route(follower, "/v1/checkpoints/6")


def test_slow_status_is_abandoned_and_named(stored_chain, start_api, open_observer, clock, slow_routes):
    follower = open_observer(stored_chain, start_api(stored_chain), slow_url := start_api(stored_chain))
    slow_routes[slow_url, "/v1/status"] = 100, False
    status = run_steps(follower, clock)
    assert (status.finalized_epoch, status.source_warnings) == (6, ("source 2 does not answer",)) and clock.now < 10


def test_hanging_poll_does_not_stop_the_other_source(stored_chain, start_api, open_observer, monkeypatch):
    follower, is_done = open_observer(stored_chain, UNREACHABLE_URL, start_api(stored_chain)), threading.Event()
    monkeypatch.setattr(follower.sources[0], "fetch_claim", lambda: is_done.wait() and follower.sources[1].claim)
    with ThreadPoolExecutor(4) as executor:
        loops = [executor.submit(loop) for loop in follower.list_loops()]
        try:
            deadline = time.monotonic() + 120
            while not follower.get_status().is_caught_up:
                assert time.monotonic() < deadline
                time.sleep(0.05)
        finally:
            follower.request_stop()
            is_done.set()
    assert [loop.exception() for loop in loops] == [None] * 4


def test_slow_source_gives_way_to_a_fast_one(stored_chain, start_api, open_observer, clock, slow_routes):
    follower = open_observer(stored_chain, slow_url := start_api(stored_chain), start_api(stored_chain))
    run_steps(follower, clock)
    slow_routes[slow_url, "/v1/checkpoints"], start_time = (3, False), clock.now
    for _ in range(5):
        stored_chain.append_epoch()
        status = run_steps(follower, clock, 0)
    assert status.finalized_epoch == 11 and clock.now - start_time < 4


def test_lag_that_does_not_fall_is_a_stall(stored_chain, start_api, open_observer, clock):
    follower = open_observer(stored_chain, start_api(stored_chain))
    epoch_seconds = run_steps(follower, clock).epoch_seconds
    stored_chain.append_epochs(3)
    for _ in range(12):  # The observer gains one epoch in the time in which the run does.
        clock.now += 2 * epoch_seconds
        stored_chain.append_epoch()
        follower.poll_source(follower.sources[0])
        follower.advance_tip(), follower.advance_tip()
    assert "more slowly than the run" in follower.get_status().stall_reason
    assert run_steps(follower, clock).stall_reason is None


def create_source(chain, **claims):
    """Return a node that serves `chain`, and reports `claims`, which may change later, in its status."""

    class Node:
        def __getattr__(self, name):
            return getattr(chain, name)

        def get_status(self):
            return replace(chain.get_status(), **self.claims)

    (node := Node()).claims = claims
    return node


def test_any_source_confirms_the_tip(stored_chain, start_api, open_observer, clock):
    urls = start_api(create_source(stored_chain, is_caught_up=False)), start_api(stored_chain)
    assert run_steps(open_observer(stored_chain, *urls), clock).is_caught_up


def test_frozen_source_does_not_confirm_a_tip_that_another_has_passed(stored_chain, start_api, open_observer, clock):
    frozen = create_source(stored_chain, finalized_epoch=6, finalized_hash=stored_chain.tip.state.block_hash.hex())
    follower = open_observer(stored_chain, start_api(stored_chain), start_api(frozen))
    run_steps(follower, clock)
    stored_chain.append_epochs(3)
    clock.now += 3600
    for source in follower.sources:
        follower.poll_source(source)
    assert not follower.get_status().is_caught_up


def test_observers_do_not_renew_each_others_confirmation(stored_chain, start_api, open_observer, clock):
    first = open_observer(stored_chain, start_api(stored_chain))
    run_steps(first, clock)
    first.sources[0]._url = start_api(first)  # The shortest cycle.
    first.sources[0].node.url = first.sources[0]._url
    statuses = [run_steps(first, clock, first.get_status().epoch_seconds) for _ in range(20)]
    assert statuses[0].is_caught_up and not statuses[-1].is_caught_up


def test_confirmation_ages_during_a_system_suspension(stored_chain, start_api, open_observer, monkeypatch):
    follower = open_observer(stored_chain, start_api(stored_chain))
    monkeypatch.setattr(observer_clock, "_TIME", node_clock.SuspendAwareTime(lambda: 0.0))
    monkeypatch.setattr(node_clock, "time", wall_clock := SimpleNamespace(time=lambda: 0.0))
    assert run_steps(follower, SimpleNamespace(now=0)).is_caught_up
    wall_clock.time = lambda: 3600.0
    assert not follower.get_status().is_caught_up


def test_unused_source_on_another_chain_is_named(stored_chain, start_api, open_observer, clock):
    urls = start_api(stored_chain), start_api(create_source(stored_chain, finalized_hash="00" * 32))
    run_steps(follower := open_observer(stored_chain, *urls), clock)
    (warning,) = run_steps(follower, clock).source_warnings
    assert warning.startswith("source 2") and "forked" in warning


@pytest.mark.parametrize("setting", ["daily_traffic_bytes", "pace"])
def test_stall_starts_after_three_usual_epochs(create_stored_chain, start_api, open_observer, clock, setting):
    if setting == "pace":
        chain, epoch_seconds = create_stored_chain(), 1000
        chain.append_epoch(body=[PaceDeclaration(1000 * epoch_seconds)])
    else:
        chain = create_stored_chain(daily_traffic_bytes=10**6).append_epochs(1)
        epoch_seconds = chain.genesis.plan.min_epoch_seconds
    run_steps(follower := open_observer(chain, start_api(chain)), clock)
    assert run_steps(follower, clock, 2.9 * epoch_seconds).stall_reason is None
    assert run_steps(follower, clock, 0.2 * epoch_seconds).stall_reason


def test_stall_of_short_epochs_has_no_minimum_time(stored_chain, start_api, open_observer, clock):
    run_steps(follower := open_observer(stored_chain, start_api(stored_chain)), clock)
    for _ in range(3):
        stored_chain.append_epoch()
        run_steps(follower, clock, 1)
    assert run_steps(follower, clock, 6).stall_reason


def test_lost_delta_does_not_stop_the_tip(stored_chain, start_api, open_observer, clock, monkeypatch):
    run_steps(follower := open_observer(stored_chain, start_api(stored_chain)), clock)
    stored_chain.append_epoch()
    monkeypatch.setattr(RemoteNode, "fetch_part", Mock(side_effect=ApiError("status 503")))
    assert [run_steps(follower, clock, 60).finalized_epoch for _ in range(4)] == [6, 6, 6, 7]


def test_damaged_old_state_is_fetched_again(stored_chain, start_api, open_observer, clock):
    follower = open_observer(stored_chain, start_api(stored_chain), keeps_history=True)
    run_steps(follower, clock)
    stored_chain.append_epochs(follower.archive.layout.segment_epochs)
    for _ in range(2):
        run_steps(follower, clock)
        while follower.advance_history():
            pass
    epoch = follower.archive.layout.segment_epochs
    follower.archive.write_values({f"state/{epoch}": None})
    url, path = start_api(follower), f"/v1/checkpoints/{epoch}/state"
    with contextlib.suppress(ApiError):
        list(stream_response(url, path, 2**24, 60))
    follower.advance_history()
    assert b"".join(stream_response(url, path, 2**24, 60)) == stored_chain.tips[epoch].state.encode_fields()


@pytest.mark.parametrize(("true_loss", "expected_alarms"), [(2.0, ["divergence"]), (2.9, [])])
def test_lowest_loss_of_a_source_counts_once_the_observer_has_measured_it(
    stored_chain, start_api, open_observer, clock, monkeypatch, true_loss, expected_alarms
):
    run_steps(follower := open_observer(stored_chain, start_api(stored_chain)), clock)
    source, monitor = follower.sources[0], Monitor(follower, stored_chain.learner)
    loss_check, losses = LossCheck([source], follower.old_weights), [true_loss, 3.0]
    monkeypatch.setattr(stored_chain.learner, "compute_validation_loss", lambda *_: losses.pop())
    asyncio.run(monitor.evaluate_old_tip(follower.tip))
    assert loss_check.fetch_claimed_tip(monitor.get_status().training) is None
    source.claim = replace(source.claim, training=sources.LossClaim(2.0, 2))
    tip = loss_check.fetch_claimed_tip(monitor.get_status().training)
    assert serialize_weights(stored_chain, tip) == serialize_weights(stored_chain, stored_chain.tips[2])
    asyncio.run(monitor.evaluate_old_tip(tip))
    training = monitor.get_status().training
    assert (list(training.alarms), training.lowest_loss, training.lowest_loss_epoch) == (expected_alarms, true_loss, 2)
    assert loss_check.fetch_claimed_tip(training) is None


def test_gap_in_the_observed_epochs_outlasts_a_restart(stored_chain, start_api, open_observer, clock):
    run_steps(follower := open_observer(stored_chain, url := start_api(stored_chain)), clock)
    assert follower.gap_end_epoch == 0
    stored_chain.append_epochs(10)
    run_steps(open_observer(stored_chain, url), clock)
    assert open_observer(stored_chain, url).gap_end_epoch == 16


def test_distant_old_weights_come_from_a_source_without_their_deltas(stored_chain, start_api, open_observer, clock):
    run_steps(follower := open_observer(stored_chain, UNREACHABLE_URL, start_api(stored_chain)), clock)
    follower.archive.layout.snapshot_bytes = 0
    assert request_route(follower, "/v1/checkpoints/3/weights") == serialize_weights(stored_chain, stored_chain.tips[3])
    assert not has_delta(follower, stored_chain, 1)


def test_new_entries_do_not_shorten_the_time_for_slow_weights(
    create_stored_chain, start_api, open_observer, clock, slow_routes
):
    chain = create_stored_chain(snapshot_interval_epochs=1).append_epochs(2)
    follower = open_observer(chain, *(urls := [start_api(chain) for _ in range(2)]))
    slow_routes.update({(url, "/weights"): (3 * follower._get_download_seconds(), False) for url in urls})
    for _ in range(4):  # The sources time out in turn, and then the observer skips to other weights.
        for source in follower.sources:
            follower.poll_source(source)
        for _ in range(3):
            follower.advance_tip()
        if follower.tip.state.epoch:
            break
        chain.append_epochs(follower.archive.layout.segment_epochs + 1)
    assert follower.tip.state.epoch


def test_skip_ends_the_confirmation_of_a_frozen_source(create_stored_chain, start_api, open_observer, clock):
    chain = create_stored_chain(snapshot_interval_epochs=1).append_epochs(2)
    run_steps(open_observer(chain, url := start_api(chain)), clock)
    frozen = create_source(chain, finalized_epoch=2, finalized_hash=chain.tip.state.block_hash.hex())
    follower = open_observer(chain.append_epochs(10), start_api(frozen), url)
    for source in follower.sources:  # After a start, the frozen source answers first.
        follower.poll_source(source)
    follower.advance_tip()
    assert (follower.tip.state.epoch, follower.get_status().is_caught_up) == (2, False)


@pytest.mark.parametrize(("claimed_epoch", "adoption_epoch"), [(1, 2), (0, 0)], ids=["adoption", "successor"])
def test_honest_claim_of_an_earlier_baseline_does_not_delay_the_next_one(
    stored_chain, start_api, open_observer, clock, claimed_epoch, adoption_epoch
):
    run_steps(follower := open_observer(stored_chain, start_api(stored_chain)), clock)
    source, training = follower.sources[0], TrainingStatus(loss=3.0, loss_epoch=6)
    loss_check, epochs = LossCheck([source], follower.old_weights), []
    for epoch in (claimed_epoch, claimed_epoch, 3):
        source.claim = replace(source.claim, training=sources.LossClaim(2.0, epoch))
        if tip := loss_check.fetch_claimed_tip(training, adoption_epoch):
            epochs.append(tip.state.epoch)
    assert epochs == ([3] if adoption_epoch else [0, 3])
