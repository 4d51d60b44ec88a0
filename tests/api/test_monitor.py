import asyncio
import itertools
import math
import threading
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.api import monitor
from loom_mesh.api.history import NodeReader, create_node_history
from loom_mesh.api.http_client import fetch_json, stream_response
from loom_mesh.api.loss_baseline import BASELINE_KEY, LossBaseline
from loom_mesh.api.metrics import format_metrics
from loom_mesh.api.monitor import Monitor, limit_time_share
from loom_mesh.api.status import NodeStatus, TrainingStatus, describe_loss
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import ExpiredAccount
from loom_mesh.cli.main import main
from loom_mesh.cli.migration.settings import derive_genesis
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.migration.live import inherit_current_run
from loom_mesh.network.messages import LossReport
from tests.idle_time_loop import run_in_idle_time


@pytest.fixture(autouse=True)
def sample_quickly(monkeypatch):
    monkeypatch.setattr(monitor, "SAMPLE_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(monitor, "MAX_EVALUATION_TIME_SHARE", 1)


def wait_for_training(url, predicate):
    deadline = time.monotonic() + 120
    while not predicate(training := fetch_json(url, "/v1/status", NodeStatus).training):
        assert time.monotonic() < deadline, training
        time.sleep(0.01)
    return training


def fetch_metric_lines(url):
    return b"".join(stream_response(url, "/metrics", 2**20, 60)).decode().splitlines()


def test_status_and_metrics_show_loss_throughput_and_the_end(create_stored_chain, start_api, capsys):
    chain = create_stored_chain(final_epoch=10)
    url = start_api(chain, loss_interval_epochs=2)
    wait_for_training(url, lambda training: training.loss_epoch == 0)
    chain.append_epochs(2)
    training = wait_for_training(url, lambda training: training.loss_epoch == 2)
    assert training.loss == chain.learner.compute_validation_loss(chain.learner.get_weights(chain.tip.checkpoint))
    assert (training.token_count, training.merged_share, training.alarms) == (2 * 2 * (8 - 1) * 32, 1, {})
    assert training.remaining_seconds * training.tokens_per_second == pytest.approx(4 * training.token_count)
    assert f"loom_validation_loss {training.loss}" in fetch_metric_lines(url)
    assert main(["status", url]) == 0
    assert f"{training.loss:.3f} at epoch 2" in capsys.readouterr().out


@pytest.mark.parametrize(("loss", "expected_alarms"), [(4.9, []), (29.9, ["divergence"]), (math.nan, ["divergence"])])
def test_divergence_raises_an_alarm(create_stored_chain, start_api, monkeypatch, loss, expected_alarms):
    chain, losses = create_stored_chain(), [loss, 4.8]
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: losses.pop())
    url = start_api(chain, loss_interval_epochs=1)
    wait_for_training(url, lambda training: training.loss_epoch == 0)
    chain.append_epoch()
    assert list(wait_for_training(url, lambda training: training.loss_epoch == 1).alarms) == expected_alarms
    assert f"loom_divergence_alarm {len(expected_alarms)}" in fetch_metric_lines(url)


def test_blocks_that_merge_nothing_raise_an_alarm_until_one_merges(create_stored_chain, start_api):
    chain, alarms = create_stored_chain(), []
    url = start_api(chain)
    for contributors in [[(), ()]] * 6 + [None]:
        chain.append_epoch(contributors)
        alarms.append("loom_no_merges_alarm 1" in fetch_metric_lines(url))
    assert alarms == [False] * 5 + [True, False]


def test_update_without_its_commitment_counts_as_merged(create_stored_chain, start_api):
    chain = create_stored_chain()
    for contributors in [[(1,), (0,)]] * 7 + [[(1,), ()]]:  # Each group's commitment is in the other slice.
        chain.append_epoch(contributors)
    training = fetch_json(start_api(chain), "/v1/status", NodeStatus).training
    assert (training.merged_share, training.alarms) == (15 / 16, {})


def test_watch_writes_scalars_for_tensorboard(create_stored_chain, start_api, tmp_path, capsys):
    chain = create_stored_chain().append_epochs(1)
    chain.status_fields = {"phase": "finished"}
    url = start_api(chain, loss_interval_epochs=1)
    loss = wait_for_training(url, lambda training: training.loss).loss
    assert main(["watch", url, "--tensorboard", str(tmp_path / "logs")]) == 0
    assert f"epoch 1: loss {loss:.3f}" in capsys.readouterr().out
    summary = pytest.importorskip("tensorboardX.summary").scalar("validation_loss", loss)
    assert summary.SerializeToString() in next((tmp_path / "logs").glob("*/events.out.tfevents.*")).read_bytes()


def test_watch_writes_no_step_that_makes_tensorboard_drop_later_ones(stored_chain, tmp_path, monkeypatch):
    def create_status(epoch, loss_epoch, **fields):
        training = TrainingStatus(3.0, loss_epoch)
        return replace(stored_chain.get_status(), finalized_epoch=epoch, training=training, **fields)

    def write_event(writer, event):
        for value in event.summary.value:
            steps[Path(writer._file_name).parent.name, value.tag].append(event.step)

    steps, run_id, successor_id = defaultdict(list), stored_chain.run_id[:16], "ab" * 8
    statuses = [
        create_status(0, 0, is_caught_up=False),
        create_status(50, 0),  # Its dashboard had it evaluate the initial weights.
        create_status(51, 51),
        create_status(0, 0, is_caught_up=False),
        create_status(49, 48),  # Its peers have yet to report a later epoch.
        create_status(60, 60),
        create_status(1, 1, run_id=4 * successor_id),
    ]
    monkeypatch.setattr("loom_mesh.cli.watch._poll_statuses", lambda _: statuses)
    monkeypatch.setattr("tensorboardX.event_file_writer.EventsWriter.write_event", write_event)
    assert main(["watch", "--tensorboard", str(tmp_path / "logs")]) == 0
    assert (steps[run_id, "registered_nodes"], steps[run_id, "validation_loss"]) == ([50, 51, 60], [51, 60])
    assert steps[successor_id, "registered_nodes"] == steps[successor_id, "validation_loss"] == [1]


@pytest.mark.parametrize(("cpu_seconds", "expected_delay"), [(0.5, 4.5), (100, 225)])
def test_delay_after_an_evaluation_omits_the_time_of_a_suspension(monkeypatch, cpu_seconds, expected_delay):
    clock = SimpleNamespace(monotonic=iter([0, 25]).__next__, process_time=iter([0, cpu_seconds]).__next__)
    monkeypatch.setattr("loom_mesh.api.monitor.time", clock)
    monkeypatch.setattr("loom_mesh.api.monitor.asyncio", SimpleNamespace(sleep=(sleep := AsyncMock())))

    async def run_evaluation():
        async with limit_time_share(0.1):
            pass

    asyncio.run(run_evaluation())
    sleep.assert_awaited_once_with(expected_delay)


@pytest.mark.slow
def test_time_share_does_not_delay_the_divergence_alarm(create_stored_chain, monkeypatch):
    chain, losses, evaluations = create_stored_chain(), [2.0], []
    monkeypatch.setattr("loom_mesh.api.monitor.MAX_EVALUATION_TIME_SHARE", 1e-12)
    monkeypatch.setattr("loom_mesh.api.monitor.SAMPLE_INTERVAL_SECONDS", 0.001)
    monkeypatch.setattr(
        chain.learner, "compute_validation_loss", lambda _, count: evaluations.append(count) or losses[-1]
    )

    async def count_epochs_until_alarm():
        async with Monitor(chain, chain.learner).follow_tip(1) as monitor:
            for epoch_count in range(-5, 11):
                losses.append(3.0 if epoch_count > 0 else 2.0)
                chain.append_epochs(1)
                await asyncio.sleep(0.1)
                if "divergence" in monitor.get_status().training.alarms:
                    return epoch_count

    assert run_in_idle_time(count_epochs_until_alarm()) in range(1, 11)
    assert evaluations.count(max(evaluations)) == 3


def measure_alarms(chain, start_api):
    """Return the alarms after the first evaluation of a new monitor."""
    return list(wait_for_training(start_api(chain, loss_interval_epochs=1), lambda training: training.loss).alarms)


@pytest.mark.parametrize(("initial_loss", "expected_alarms"), [(7.5, []), (5.5, ["divergence"])])
def test_high_first_loss_is_compared_with_the_initial_one(
    create_stored_chain, start_api, monkeypatch, initial_loss, expected_alarms
):
    chain, losses = create_stored_chain().append_epochs(1), [initial_loss, 7.4]
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: losses.pop())
    assert measure_alarms(chain, start_api) == expected_alarms


def test_mild_divergence_raises_the_alarm_after_a_restart(create_stored_chain, start_api, monkeypatch):
    chain, losses = create_stored_chain(), [3.0, 2.0]
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: losses.pop())

    async def evaluate_next_epoch():
        async with Monitor(chain.append_epochs(1), chain.learner).follow_tip(1) as monitor:
            while monitor.get_status().training.loss is None:
                await asyncio.sleep(0.01)
            return list(monitor.get_status().training.alarms)

    assert [asyncio.run(evaluate_next_epoch()) for _ in range(2)] == [[], ["divergence"]]


@pytest.mark.parametrize(("peer_loss", "expected_alarms"), [(2.0, ["divergence"]), (2.9, [])])
def test_newcomer_detects_an_earlier_mild_divergence(create_stored_chain, monkeypatch, peer_loss, expected_alarms):
    chain = create_stored_chain().append_epochs(2)
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: 3.0)

    async def get_alarms(*surveys):
        monitor = Monitor(chain, chain.learner, itertools.chain(surveys, itertools.repeat([])).__next__)
        async with monitor.follow_tip(1), asyncio.timeout(60):
            while not (monitor._losses and (chain.archive.read_value(BASELINE_KEY, dict) or {}).get("is_complete")):
                await asyncio.sleep(0.01)
            assert monitor.get_status().training.first_loss_epoch == 0
            return list(monitor.get_status().training.alarms)

    assert asyncio.run(get_alarms(None, [LossReport(0, peer_loss, 0, 1)])) == expected_alarms
    assert asyncio.run(get_alarms([])) == expected_alarms  # After a restart at which no peer answers.


def test_newcomer_surveys_its_peers_although_it_evaluated_the_initial_weights(create_stored_chain, monkeypatch):
    chain = create_stored_chain()
    chain.status_fields = {"is_caught_up": False}
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: 3.0)

    async def get_alarms():
        monitor = Monitor(chain, chain.learner, lambda: [LossReport(0, 2.0, 0, 1)])
        async with monitor.follow_tip(1), asyncio.timeout(60):
            await monitor._evaluate_tip(chain.tip)  # As for the loss curve of an open dashboard.
            chain.append_epochs(3).status_fields = {}
            while not (3 in monitor._losses and monitor._baseline.is_complete):
                await asyncio.sleep(0.01)
            return list(monitor.get_status().training.alarms)

    assert asyncio.run(get_alarms()) == ["divergence"]


def test_nan_logits_raise_the_alarm(create_stored_chain, start_api, monkeypatch):
    chain = create_stored_chain().append_epochs(1)
    weights = dict(chain.learner.get_weights(chain.tip.checkpoint))
    weights["final_norm"] = weights["final_norm"] * math.nan
    monkeypatch.setattr(chain.learner, "get_weights", lambda _: weights)
    assert measure_alarms(chain, start_api) == ["divergence"]


def test_rate_omits_an_ended_stall_and_a_frozen_tip_has_none(create_stored_chain, monkeypatch):
    chain, times = create_stored_chain(final_epoch=10), [0]
    chain.status_fields = {"epoch_seconds": 1.0}
    monkeypatch.setattr("loom_mesh.api.monitor.time", SimpleNamespace(monotonic=lambda: times[-1]))

    async def follow_epochs():
        async with Monitor(chain, chain.learner).follow_tip(0) as monitor:
            for seconds in (1, 2, 62, 63):
                times.append(seconds)
                chain.append_epoch()
                while not monitor._samples or monitor._samples[-1].time != seconds:
                    await asyncio.sleep(0.01)
            return monitor

    follower = asyncio.run(follow_epochs())
    assert follower.get_status().training.remaining_seconds == 6
    chain.status_fields = {"stall_reason": "no quorum"}
    assert follower.get_status().training.remaining_seconds is None
    chain.status_fields = {"phase": "banned"}
    assert follower.get_status().training.tokens_per_second is None


def test_polling_keeps_the_tip_from_which_the_curve_continues(stored_chain):
    async def poll_twice():
        history = create_node_history(NodeReader(stored_chain), stored_chain.learner)
        async with Monitor(stored_chain, stored_chain.learner).follow_tip(0) as monitor:
            await history.load_tip(1, may_restore=False)
            timer = history._expiry_timer
            monitor.poll_losses(history)
            monitor.poll_losses(history)
            history.close()
            return timer.cancelled()

    assert asyncio.run(poll_twice())


@pytest.mark.slow
def test_curve_gains_the_epochs_that_a_restored_node_has_fetched(stored_chain):
    async def poll_first_epoch(monitor, load_tip):
        history = SimpleNamespace(load_tip=load_tip)
        monitor.poll_losses(history)
        await monitor._curve_task
        return monitor._first_curve_epoch, min(monitor._losses)

    async def load_tip(epoch, may_restore):
        if stored_chain.status_fields and epoch < 3:
            raise ChainError(epoch, "the delta is missing")
        return stored_chain.tips[epoch]

    async def poll_twice():
        async with Monitor(stored_chain, stored_chain.learner).follow_tip(0) as monitor:
            stored_chain.status_fields = {"lacks_history": True}
            assert await poll_first_epoch(monitor, load_tip) == (3, 3)
            stored_chain.status_fields = {}
            assert await poll_first_epoch(monitor, load_tip) == (0, 0)

    asyncio.run(poll_twice())


def test_metrics_count_the_bans_of_expired_accounts(stored_chain):
    state = replace(stored_chain.tip.state, expired_accounts={0: (ExpiredAccount(bytes(16), 3, is_banned=True),)})
    assert "loom_banned_nodes 1\n" in format_metrics(stored_chain.get_status(), state)


def test_watch_reports_a_full_disk(create_stored_chain, start_api, tmp_path, capsys, monkeypatch):
    def write_record(writer, data):
        if b"trained_tokens_total" in data:
            raise OSError("No space left on device")

    chain = create_stored_chain()
    chain.status_fields = {"phase": "finished"}
    monkeypatch.setattr("tensorboardX.record_writer.RecordWriter.write", write_record)
    assert main(["watch", start_api(chain), "--tensorboard", str(tmp_path / "logs")]) == 2
    assert "No space left" in capsys.readouterr().err


def test_adoption_of_diverged_weights_keeps_the_alarm(create_stored_chain, start_api, monkeypatch):
    chain, losses = create_stored_chain().append_epochs(1), [5.5, 10.4]
    state = chain.tip.state
    chain.tips[-1] = chain.tip._replace(state=replace(state, controls=replace(state.controls, adoption_epoch=1)))
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: losses.pop())
    assert measure_alarms(chain, start_api) == ["divergence"]


def test_first_loss_slightly_above_uniform_does_not_hide_a_divergence(create_stored_chain, start_api, monkeypatch):
    chain, losses = create_stored_chain().append_epochs(1), {0: 5.5, 1: 6.5, 2: 7.5}
    monkeypatch.setattr(Monitor, "_compute_loss", AsyncMock(side_effect=lambda tip, _: losses[tip.state.epoch]))
    url = start_api(chain, loss_interval_epochs=1)
    assert wait_for_training(url, lambda training: training.loss_epoch == 1).alarms == {}
    chain.append_epoch()
    assert list(wait_for_training(url, lambda training: training.loss_epoch == 2).alarms) == ["divergence"]


def test_tip_is_evaluated_once_the_node_has_caught_up_without_a_new_epoch(create_stored_chain, monkeypatch):
    chain = create_stored_chain().append_epochs(1)
    statuses = iter([replace(status := chain.get_status(), is_caught_up=False)])
    monkeypatch.setattr(chain, "get_status", lambda: next(statuses, status))

    async def wait_for_loss():
        async with Monitor(chain, chain.learner).follow_tip(1) as monitor, asyncio.timeout(60):
            while not monitor._losses:
                await asyncio.sleep(0.01)
            return monitor.get_status().training.loss_epoch

    assert asyncio.run(wait_for_loss()) == 1


def test_rising_loss_after_a_change_of_data_names_both_causes(create_stored_chain, start_api, monkeypatch):
    chain, losses = create_stored_chain().append_epochs(1), [5.5, 7.5]
    state = replace(chain.tip.state, controls=replace(chain.tip.state.controls, data=DataConfig(seed=1)))
    chain.tips.append(Tip(state, chain.tip.checkpoint))
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: losses.pop())
    training = wait_for_training(start_api(chain, loss_interval_epochs=1), lambda training: training.loss)
    assert "or forgets the original data" in training.alarms["divergence"]


def test_falling_loss_raises_no_alarm_while_its_baseline_is_written(create_stored_chain, monkeypatch):
    chain, losses, alarms = create_stored_chain().append_epochs(2), {1: 5.0, 2: 3.0}, []
    monkeypatch.setattr(Monitor, "_compute_loss", AsyncMock(side_effect=lambda tip, _: losses[tip.state.epoch]))

    async def evaluate_tips(*epochs):
        async with Monitor(chain, chain.learner).follow_tip(0) as monitor:
            for epoch in epochs:
                evaluation = asyncio.create_task(monitor._evaluate_tip(chain.tips[epoch]))
                while not evaluation.done():
                    await asyncio.sleep(0)
                    alarms.extend(monitor.get_status().training.alarms)

    asyncio.run(evaluate_tips(1, 2))
    asyncio.run(evaluate_tips(1))  # After a restart, the tip can precede the lowest loss.
    assert alarms == []


@pytest.mark.parametrize(("has_new_data", "adoption_epoch"), [(False, 0), (True, 0), (False, 1)])
def test_successor_keeps_the_alarm_for_the_same_data_and_weights(
    create_stored_chain, start_api, monkeypatch, has_new_data, adoption_epoch
):
    old = create_stored_chain().append_epochs(1)
    old.archive.write_values({BASELINE_KEY: LossBaseline(0, 2.0, adoption_epoch)})
    config = replace(old.genesis.config, data=DataConfig(seed=9)) if has_new_data else old.genesis.config
    monkeypatch.setattr("loom_mesh.cli.migration.settings._read_config", lambda *arguments: config)
    paths = [old.directory.path / f"{member.identity.name}.json" for member in old.genesis.members]
    for path, member in zip(paths, old.genesis.members, strict=True):
        path.write_bytes(msgspec.json.encode(member))
    arguments = SimpleNamespace(members=paths, config="run.toml", training_data=())
    predecessor = derive_genesis(
        old.directory, inherit_current_run(old.genesis, old.tip.state), arguments, None
    ).predecessor
    chain = create_stored_chain()
    chain.archive.rules.genesis = replace(chain.genesis, predecessor=predecessor)
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: 3.0)
    assert measure_alarms(chain, start_api) == ["divergence"] * (not has_new_data and not adoption_epoch)


def test_watch_and_metrics_show_that_a_banned_node_has_stopped(create_stored_chain, start_api, capsys, monkeypatch):
    chain = create_stored_chain()
    chain.status_fields = {"phase": "banned"}
    url = start_api(chain)
    monkeypatch.setattr("loom_mesh.cli.watch._poll_statuses", lambda _: [fetch_json(url, "/v1/status", NodeStatus)])
    assert main(["watch", url]) == 0
    assert "Stall: banned" in capsys.readouterr().out
    assert "loom_stalled 1" in fetch_metric_lines(url)


def test_suspended_node_asks_its_peers_for_the_losses_that_it_missed(create_stored_chain, monkeypatch):
    chain = create_stored_chain()
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: 3.0)

    async def wait_for_alarm():
        monitor = Monitor(
            chain, chain.learner, itertools.chain([[]], itertools.repeat([LossReport(0, 2.0, 0, 1)])).__next__
        )  # The first fails.
        async with monitor.follow_tip(1), asyncio.timeout(60):
            while not (monitor._baseline and monitor._baseline.is_complete):
                await asyncio.sleep(0.01)
            assert not monitor._baseline.peer_reports
            chain.append_epochs(3)  # The event loop does not run meanwhile.
            while not (alarms := monitor.get_status().training.alarms):
                await asyncio.sleep(0.01)
            return list(alarms)

    assert asyncio.run(wait_for_alarm()) == ["divergence"]


def test_last_tip_is_evaluated_if_it_arrives_during_an_evaluation(create_stored_chain, monkeypatch):
    chain, may_finish = create_stored_chain(), threading.Event()
    monkeypatch.setattr(chain.learner, "compute_validation_loss", lambda *arguments: may_finish.wait(60) and 3.0)

    async def wait_for_last_loss():
        async with Monitor(chain, chain.learner).follow_tip(1) as monitor, asyncio.timeout(60):
            while not monitor._samples:
                await asyncio.sleep(0.01)
            await asyncio.sleep(0)  # The evaluation of epoch 0 starts.
            chain.append_epochs(1)
            while monitor._samples[-1].epoch != 1:
                await asyncio.sleep(0.01)
            may_finish.set()
            while monitor.get_status().training.loss_epoch != 1:
                await asyncio.sleep(0.01)

    asyncio.run(wait_for_last_loss())


def test_estimate_keeps_the_loss_recent_while_an_evaluation_is_overdue(create_stored_chain, monkeypatch):
    chain, has_started, permits = create_stored_chain(), threading.Event(), threading.Semaphore(0)
    probe_count = monitor.PROBE_TOKEN_COUNT // chain.genesis.config.model.sequence_length
    monkeypatch.setattr(monitor, "PROBE_INTERVAL_EPOCHS", 1)

    def compute_loss(weights, sequence_count):
        loss = 4.0 if weights is chain.tips[0].checkpoint else 3.75
        if sequence_count == probe_count:
            return loss + 0.125  # The error of the small sample.
        has_started.set()
        assert permits.acquire(timeout=120)  # One permit ends one evaluation, so each description below persists.
        return loss

    async def wait_for_description(follower, expected):
        async with asyncio.timeout(60):
            while describe_loss(follower.get_status().training) != expected:
                await asyncio.sleep(0.01)

    async def follow_chain():
        async with Monitor(chain, chain.learner).follow_tip(1) as follower:
            assert await asyncio.to_thread(has_started.wait, 60)  # The evaluation of epoch 0.
            chain.append_epoch()
            await wait_for_description(follower, "about 3.88 at epoch 1")
            permits.release()
            await wait_for_description(follower, "about 3.75 at epoch 1 (4.000 at epoch 0)")
            permits.release()
            await wait_for_description(follower, "3.750 at epoch 1")

    monkeypatch.setattr(chain.learner, "get_weights", lambda checkpoint: checkpoint)
    monkeypatch.setattr(chain.learner, "compute_validation_loss", compute_loss)
    asyncio.run(follow_chain())


def test_curve_outlasts_a_restart_without_its_checkpoints(create_stored_chain, start_api):
    chain = create_stored_chain()
    url = start_api(chain, loss_interval_epochs=1)
    for epoch in (1, 2):
        chain.append_epoch()
        wait_for_training(url, lambda training, epoch=epoch: training.loss_epoch == epoch)
    expected = fetch_json(url, "/v1/losses", dict)["points"][-2]
    chain.archive.store.delete_blobs(item.digest for item in chain.archive.read_entry(1).manifest)
    assert expected["epoch"] == 1 and expected in fetch_json(start_api(chain), "/v1/losses", dict)["points"]
