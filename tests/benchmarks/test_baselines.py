import sys
import tomllib

import msgspec
import numpy as np
import pytest

from benchmarks.baselines.compression import compress_top_k, compute_selected_count, compute_tile_bits
from benchmarks.baselines.cost_model import UPLINK_BYTES_PER_SECOND, Schedule
from benchmarks.baselines.report import TARGETS_PATH
from benchmarks.baselines.settings import Record
from benchmarks.baselines.sweep import expand_grid, run_sweep
from loom_mesh.learning.data.bigram import compute_bigram_loss
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset


def test_frozen_targets_describe_the_default_dataset():
    expected_loss = tomllib.loads(TARGETS_PATH.read_text())["synthetic_report"]["bigram_loss"]
    assert compute_bigram_loss(open_dataset(DataConfig(), 256), 256, 128) == pytest.approx(expected_loss, abs=0.0005)


def test_messages_hold_no_more_information_than_they_are_charged_for():
    values = np.random.default_rng(0).standard_normal(4096, dtype=np.float32)
    selected_count = compute_selected_count(message_bytes=76, tile_count=1)
    assert compute_tile_bits(selected_count) <= 8 * 76 < compute_tile_bits(selected_count + 1)
    message = compress_top_k(values, np.arange(4096)[None], selected_count)
    assert set(np.flatnonzero(message)) == set(np.argsort(np.abs(values))[-selected_count:])
    assert len(set(message[message != 0])) == 4


@pytest.mark.parametrize(("has_overlap", "expected_seconds"), [(False, 45), (True, 35)])
def test_elapsed_time_includes_the_last_upload(has_overlap, expected_seconds):
    schedule = Schedule(3, 5, 10 * UPLINK_BYTES_PER_SECOND, has_overlap)
    assert schedule.compute_elapsed_seconds() == pytest.approx(expected_seconds)


@pytest.mark.slow
@pytest.mark.skipif(sys.platform == "win32", reason="the peers are forked")
def test_sweep_trains_with_every_method(capfd, monkeypatch, pytestconfig):
    monkeypatch.chdir(pytestconfig.rootpath)
    base = "dataset=synthetic_tune mebitoken_count=0.01 sequence_count=4 round_step_count=2 validation_sequence_count=8"
    changes = "method=single; method=sparseloco peer_count=2 optimizer=muon; method=powersgd peer_count=2"
    assert (
        run_sweep(
            list(expand_grid(f"{base}; {changes}; method=single learning_rate=0 mebitoken_count=0")), core_count=2
        )
        == 0
    )
    records = msgspec.json.Decoder(Record).decode_lines(capfd.readouterr().out)
    untrained, *trained = sorted(records, key=lambda record: record.settings.learning_rate)
    assert [record.validation_loss < untrained.validation_loss - 0.1 for record in trained] == [True] * 3
