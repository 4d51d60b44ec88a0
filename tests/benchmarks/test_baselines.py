import sys
import tomllib

import msgspec
import numpy as np
import pytest

from benchmarks.baselines.compression import compress_dense, compress_top_k
from benchmarks.baselines.cost_model import Schedule, compute_upload_bytes, create_schedule, resolve_density
from benchmarks.baselines.report import TARGETS_PATH
from benchmarks.baselines.settings import Record, Settings
from benchmarks.baselines.sweep import expand_grid, run_sweep
from loom_mesh.learning.data.bigram import compute_bigram_loss
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset


def test_frozen_targets_describe_the_default_dataset():
    expected_loss = tomllib.loads(TARGETS_PATH.read_text())["synthetic_report"]["bigram_loss"]
    assert compute_bigram_loss(open_dataset(DataConfig(), 256), 256, 128) == pytest.approx(expected_loss, abs=0.0005)


def test_messages_hold_no_more_information_than_they_are_charged_for():
    values = np.random.default_rng(0).standard_normal(4096, dtype=np.float32)
    settings = Settings("sparseloco", "synthetic_tune", density=1 / 64, value_bits=1)
    message = compress_top_k(values, settings)
    assert set(np.flatnonzero(message)) == set(np.argsort(np.abs(values))[-64:])
    assert len(set(message[message != 0])) == 4
    assert len(set(compress_dense(values, settings)[:256])) == 2


@pytest.mark.parametrize(("overlap", "expected_seconds"), [(False, 45), (True, 35)])
def test_elapsed_time_includes_the_last_upload(overlap, expected_seconds):
    assert Schedule(50, 19_250, overlap, 0.1).compute_elapsed_seconds(3) == expected_seconds


def test_overlapped_schedule_fills_its_duration():
    settings = Settings("sparseloco", "synthetic_tune", peer_count=2, duration_seconds=100, overlap=True)
    schedule = create_schedule(resolve_density(settings, 10**6), 10**6, 128)
    assert 99 < schedule.compute_elapsed_seconds(settings.round_count) <= 100


@pytest.mark.parametrize(("method", "expected_ratio"), [("sparseloco", 62 / 32), ("choco", 62 / 32), ("diloco", 1)])
def test_relays_must_forward_every_sparse_message(method, expected_ratio):
    settings = Settings(method, "synthetic_tune", peer_count=2, density=0.01)
    relayed_bytes = compute_upload_bytes(msgspec.structs.replace(settings, node_count=32), 10**6)
    assert relayed_bytes == pytest.approx(expected_ratio * compute_upload_bytes(settings, 10**6))


@pytest.mark.skipif(sys.platform == "win32", reason="the peers are forked")
def test_sweep_trains_and_lowers_the_loss(capfd, monkeypatch, pytestconfig):
    monkeypatch.chdir(pytestconfig.rootpath)
    changes = "method=sparseloco; method=sparseloco muon_rate_factor=0.5 muon_balance_rows=true; method=choco"
    grid = f"dataset=synthetic_tune peer_count=2 round_count=2 token_count=8192 density=0.3; {changes}"
    assert run_sweep(list(expand_grid(grid)), core_count=2) == 0
    records = msgspec.json.Decoder(Record).decode_lines(capfd.readouterr().out)
    assert [record.validation_losses[2] < record.validation_losses[1] < 5.4 for record in records] == [True] * 3
