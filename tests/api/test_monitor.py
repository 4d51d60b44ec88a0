import asyncio
import math
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from loom_mesh.api import monitor
from loom_mesh.api.http_client import fetch_json, stream_response
from loom_mesh.api.monitor import Monitor, limit_time_share
from loom_mesh.api.status import NodeStatus
from loom_mesh.cli.main import main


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
    assert (training.token_count, training.merged_share, training.alarms) == (2 * 2 * 8 * 32, 1, {})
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


def test_watch_writes_scalars_for_tensorboard(create_stored_chain, start_api, tmp_path, capsys):
    chain = create_stored_chain().append_epochs(1)
    chain.status_fields = {"phase": "finished"}
    url = start_api(chain, loss_interval_epochs=1)
    loss = wait_for_training(url, lambda training: training.loss).loss
    assert main(["watch", url, "--tensorboard", str(tmp_path / "logs")]) == 0
    assert f"epoch 1: loss {loss:.3f}" in capsys.readouterr().out
    summary = pytest.importorskip("tensorboardX.summary").scalar("validation_loss", loss)
    assert summary.SerializeToString() in next((tmp_path / "logs").glob("events.out.tfevents.*")).read_bytes()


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

    assert asyncio.run(count_epochs_until_alarm()) in range(1, 11)
    assert evaluations.count(max(evaluations)) == 3
