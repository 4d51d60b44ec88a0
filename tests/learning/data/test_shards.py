import base64
import contextlib
import http.server
import itertools
import json
import re
import shutil
import socket
import threading
import tracemalloc
import types
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.config import RunConfig
from loom_mesh.learning import exported_weights
from loom_mesh.learning.data import file_store
from loom_mesh.learning.data.config import DataConfig, DataError, DataUnavailableError, MixtureComponent
from loom_mesh.learning.data.dataset import (
    StoredLocations,
    list_locations,
    load_tokenizer_definition,
    open_dataset,
    pin_data_config,
)
from loom_mesh.learning.data.prepare import prepare_shards
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.export import hash_weights_file, write_weights_file
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.model import initialize_weights
from loom_mesh.learning.model_config import MODEL_PRESETS, split_llama_tensors
from loom_mesh.learning.training_config import TrainingConfig

SHARD_BYTES = 600_000  # More than one block of hashes, and not a multiple of the block size.
TOKENS = np.append(np.random.default_rng(0).integers(32, 127, 1_300_000), 0).astype("u1")


@pytest.fixture
def data_directory(tmp_path):
    (tmp_path / "input.txt").write_bytes(TOKENS[:-1].tobytes())
    prepare_shards([tmp_path / "input.txt"], tmp_path / "data", shard_bytes=SHARD_BYTES)
    return tmp_path / "data"


@pytest.fixture
def config(data_directory):
    return pin_data_config(DataConfig("shards", str(data_directory)))


class MirrorHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self.server.connection_count += 1
        with contextlib.suppress(ConnectionError):
            super().handle()

    def do_GET(self):
        content = (self.server.data_directory / self.path[1:]).read_bytes()
        self.server.authorization = self.headers["Authorization"]
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        body = content[first : last + 1]
        headers = {"Content-Range": f"bytes {first}-{first + len(body) - 1}/{len(content)}"}
        status, headers, body = self.server.transform_response(206, headers, body)
        self.server.response_sizes.append(len(body))
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)


class Mirror(http.server.ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self, data_directory):
        super().__init__(("127.0.0.1", 0), MirrorHandler)
        self.data_directory, self.response_sizes, self.connection_count = data_directory, [], 0
        self.transform_response = lambda *response: response
        self.url = f"http://127.0.0.1:{self.server_port}/"


@pytest.fixture
def clock(monkeypatch):
    """The clock of the backoff, which only sleeping advances."""
    clock = types.SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    clock.sleep = lambda seconds: setattr(clock, "seconds", clock.seconds + seconds + 1e-9)
    monkeypatch.setattr(file_store, "time", clock)
    return clock


@pytest.fixture
def mirror(data_directory, clock):
    with Mirror(data_directory) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


@pytest.fixture(params=["disk", "http"])
def location(request, data_directory):
    return data_directory if request.param == "disk" else request.getfixturevalue("mirror").url


def get_shard_path(data_directory, shard_index):
    root_hash = json.loads((data_directory / "manifest.json").read_text())["shards"][shard_index]["root_hash"]
    return data_directory / "shards" / f"{root_hash}.bin"


def update_manifest(data_directory, **fields):
    path = data_directory / "manifest.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


def test_windows_cross_block_and_shard_boundaries(config, location):
    offsets = [0, 3996, 4095, 4096, 2**19 - 50, SHARD_BYTES - 100, SHARD_BYTES - 1, SHARD_BYTES, len(TOKENS) - 100]
    windows = open_dataset(config, 256, location).read_windows(offsets, 100)
    assert np.array_equal(windows, [TOKENS[offset : offset + 100] for offset in offsets])


def test_pinning_a_mirror_gives_the_same_hash(config, mirror):
    assert pin_data_config(DataConfig("shards", mirror.url)) == msgspec.structs.replace(config, location=mirror.url)


def test_one_window_downloads_three_blocks_over_one_connection(config, mirror):
    dataset = open_dataset(config, 256, mirror.url)
    mirror.response_sizes.clear()
    dataset.read_windows([10_000], 129)
    assert mirror.response_sizes == [64, 4096, 4096]
    assert mirror.connection_count == 1


@pytest.mark.parametrize("byte_offset", [5, SHARD_BYTES + 5, -1], ids=["tokens", "lower hashes", "upper hashes"])
def test_corrupt_shard_is_refused(config, location, data_directory, byte_offset):
    path = get_shard_path(data_directory, 0)
    content = bytearray(path.read_bytes())
    content[byte_offset] ^= 1
    path.write_bytes(content)
    with pytest.raises(DataUnavailableError, match=f"{path.name} is corrupt"):
        open_dataset(config, 256, location).read_windows([0], 10)
    with pytest.raises(DataUnavailableError, match="is corrupt"):
        pin_data_config(config)


@pytest.mark.parametrize("length", [0, 1000, -1])
def test_truncated_shard_is_refused_on_open(config, location, data_directory, length):
    path = get_shard_path(data_directory, -1)
    path.write_bytes(path.read_bytes()[:length])
    with pytest.raises(DataUnavailableError, match=f"has {path.stat().st_size} bytes.*truncated"):
        open_dataset(config, 256, location)


def test_modified_manifest_and_tokenizer_are_refused(config, location, data_directory):
    (data_directory / "tokenizer.json").write_text("{}")
    with pytest.raises(DataError, match="tokenizer_hash"):
        load_tokenizer_definition(config, 256, location)
    update_manifest(data_directory, vocabulary_size=200)
    with pytest.raises(DataUnavailableError, match=config.content_hash):
        open_dataset(config, 256, location)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"token_width_bytes": 2}, "token_width_bytes=2, but vocabulary_size=256 requires 1"),
        ({"token_width_bytes": 2, "vocabulary_size": 300}, "another token width"),
        ({"vocabulary_size": 126}, "token 126 at index .* out of range for vocabulary_size=126"),
        ({"format_version": 2, "new_field": 1}, "format_version=2"),
        ({"shards": [{"root_hash": "../input", "token_count": 1}]}, "malformed"),
    ],
)
def test_inconsistent_manifest_is_refused_before_a_run_exists(data_directory, fields, message):
    update_manifest(data_directory, **fields)
    with pytest.raises((DataError, DataUnavailableError), match=message):
        pin_data_config(DataConfig("shards", str(data_directory)))


def test_small_model_vocabulary_is_refused(config):
    with pytest.raises(DataError, match="256 tokens, but the model has vocabulary_size=128"):
        open_dataset(config, 128)


@pytest.mark.parametrize(
    ("status", "headers", "message"),
    [
        (200, {}, "must support range requests"),
        (206, {}, "Content-Range"),
        (302, {"Location": "/tokenizer.json"}, "redirects to '/tokenizer.json'"),
        (404, {}, "status 404"),
        (503, {}, "status 503"),
    ],
)
def test_unusable_response_names_its_cause(config, mirror, status, headers, message):
    mirror.transform_response = lambda *_: (status, headers, b"")
    with pytest.raises(DataUnavailableError, match=message):
        open_dataset(config, 256, mirror.url)
    assert len(mirror.response_sizes) in (4, 5)


def test_transient_failure_is_retried(config, mirror):
    statuses = iter([503, 429])
    mirror.transform_response = lambda status, headers, body: (next(statuses, status), headers, body)
    assert open_dataset(config, 256, mirror.url).token_count == len(TOKENS)


def test_response_is_neither_read_past_the_range_nor_decompressed(mirror):
    mirror.transform_response = lambda status, headers, _: (
        status,
        headers | {"Content-Encoding": "gzip"},
        b"x" * 2**24,
    )
    assert file_store.HttpStore(mirror.url).read_range("manifest.json", 0, 10).content == b"x" * 10


def test_stalled_mirror_times_out(config, mirror, monkeypatch):
    monkeypatch.setattr(file_store, "HTTP_TIMEOUT_SECONDS", 0.05)
    mirror.transform_response = lambda status, headers, body: (status, headers | {"Content-Length": len(body)}, b"{")
    with pytest.raises(DataUnavailableError, match="cannot read"):
        open_dataset(config, 256, mirror.url)


def test_one_corrupt_response_is_retried(config, mirror):
    dataset, masks = open_dataset(config, 256, mirror.url), iter([0, 0, 1])
    mirror.transform_response = lambda status, headers, body: (
        status,
        headers,
        bytes([body[0] ^ next(masks, 0)]) + body[1:],
    )
    assert np.array_equal(dataset.read_windows([0], 100), [TOKENS[:100]])


def test_requests_back_off_during_an_outage_and_resume_after_it(config, mirror, clock):
    dataset = open_dataset(config, 256, mirror.url)
    mirror.transform_response = lambda *_: (503, {"Retry-After": "soon"}, b"")
    for _ in range(300):
        with pytest.raises(DataUnavailableError, match="status 503") as failure:
            dataset.read_windows([0], 100)
        clock.sleep(1)
    assert len(mirror.response_sizes) < 35
    mirror.transform_response = lambda *response: response
    clock.sleep(failure.value.retry_after_seconds)
    assert np.array_equal(dataset.read_windows([0], 100), [TOKENS[:100]])


@pytest.mark.parametrize(("header", "expected_seconds"), [("120", 120), ("9" * 400, 600)], ids=["2 minutes", "huge"])
def test_no_request_precedes_retry_after(config, mirror, header, expected_seconds):
    dataset = open_dataset(config, 256, mirror.url)
    mirror.response_sizes.clear()
    mirror.transform_response = lambda *_: (429, {"Retry-After": header}, b"")
    for _ in range(3):
        with pytest.raises(DataUnavailableError) as failure:
            dataset.read_windows([0], 100)
    assert (failure.value.retry_after_seconds, len(mirror.response_sizes)) == (expected_seconds, 1)


def test_mirror_replaces_a_lost_local_shard_but_not_a_mistyped_directory(config, mirror, data_directory, tmp_path):
    config = msgspec.structs.replace(config, mirrors=(mirror.url,))
    shutil.copytree(data_directory, tmp_path / "copy")
    get_shard_path(tmp_path / "copy", 0).unlink()
    assert np.array_equal(open_dataset(config, 256, tmp_path / "copy").read_windows([0], 100), [TOKENS[:100]])
    with pytest.raises(FileNotFoundError, match="cpy is not a directory"):
        open_dataset(config, 256, tmp_path / "cpy")


def test_second_mirror_serves_while_the_first_is_down(config, mirror, clock):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        config = msgspec.structs.replace(config, mirrors=(mirror.url,))
        dataset = open_dataset(config, 256, f"http://127.0.0.1:{closed_socket.getsockname()[1]}")
        assert np.array_equal(dataset.read_windows([0], 100), [TOKENS[:100]])
    assert clock.seconds == 0


def test_cache_serves_a_restart_during_an_outage_and_its_damage_is_a_miss(config, mirror, tmp_path):
    def read_window():
        return open_dataset(config, 256, mirror.url, tmp_path / "cache").read_windows([SHARD_BYTES - 5000], 6000)

    expected_window = read_window()
    mirror.transform_response = lambda *_: (503, {}, b"")
    assert np.array_equal(read_window(), expected_window)
    mirror.transform_response = lambda *response: response
    for path in (tmp_path / "cache").iterdir():
        path.write_bytes(b"damaged")
    assert np.array_equal(read_window(), expected_window)


def test_shared_batches_outlast_their_cached_blocks_for_a_restart_in_an_outage(config, mirror, tmp_path):
    run, cache_path = RunConfig(model=MODEL_PRESETS["tiny"], data=config), tmp_path / "cache"
    settings = EpochSettings(1, 1, 1000, 0, 0, 8)

    def compute_factors(run):
        learner = create_learner(run, mirror.url, "cpu", cache_directory=cache_path)
        tensors = {**learner.create_initial_checkpoint().tensors, "step_count": np.array([1000])}
        learner.prefetch_batches(checkpoint := Checkpoint(1000, tensors), settings)
        return {name: tensor.tobytes() for name, tensor in learner.refresh_factors(checkpoint, settings).items()}

    expected_factors = compute_factors(run)
    (cache_path / "blocks-v1").unlink()
    mirror.transform_response = lambda *_: (503, {}, b"")
    assert compute_factors(run) == expected_factors
    mirror.transform_response = lambda *response: response
    for path in cache_path.glob("batch-*"):
        path.write_bytes(path.read_bytes()[:-4] + bytes(4))
    assert compute_factors(run) == expected_factors
    assert compute_factors(msgspec.structs.replace(run, training=TrainingConfig(seed=1))) != expected_factors


def measure_reads(clock, read_seconds, failing_index=None):
    """Return the seconds that 1,000 reads spend at each mirror."""
    store, totals = file_store.ReplicatedStore(["http://127.0.0.1/0", "http://127.0.0.1/1"]), [0, 0]

    def read_data(mirror):
        index = int(mirror.location[-1])
        totals[index] += read_seconds[index]
        clock.sleep(read_seconds[index])
        if index == failing_index:
            raise DataUnavailableError("timeout", is_temporary=True)

    for _ in range(1000):
        store.read_verified(read_data)
    return totals


@pytest.mark.parametrize("fast_seconds", [0.1, 2])
def test_slow_mirror_gives_way_to_a_faster_one(clock, fast_seconds):
    slow_total, fast_total = measure_reads(clock, [15, fast_seconds])
    assert 0 < slow_total <= 0.2 * fast_total


def test_one_slow_read_tries_no_other_mirror(clock):
    store, locations = file_store.ReplicatedStore(["http://127.0.0.1/0", "http://127.0.0.1/1"]), set()
    for seconds in [0.1] * 10 + [2] + [0.1] * 10:
        store.read_verified(lambda mirror, seconds=seconds: (locations.add(mirror.location), clock.sleep(seconds)))
    assert locations == {store.location}


def test_first_mirror_is_kept_while_it_is_fast(clock):
    assert measure_reads(clock, [0.3, 0.1])[1] == 0


def test_slow_mirror_rarely_gives_way_to_one_that_times_out(clock):
    slow_total, failing_total = measure_reads(clock, [1, 20], failing_index=1)
    assert failing_total <= 0.05 * slow_total


def test_credentials_are_sent_but_neither_printed_nor_pinned(config, mirror):
    url = mirror.url.replace("//", "//user:secret%2F@")
    assert pin_data_config(DataConfig("shards", url, mirrors=(url,))) == DataConfig(
        "shards", mirror.url, config.content_hash, mirrors=(mirror.url,)
    )
    assert mirror.authorization == f"Basic {base64.b64encode(b'user:secret/').decode()}"
    mirror.transform_response = lambda *_: (401, {}, b"")
    for location in (url, url.replace("%2F", "/")):
        with pytest.raises((OSError, ValueError), match=r"status 401|percent-encoded") as failure:
            open_dataset(config, 256, location)
        assert "secret" not in str(failure.value)


def test_mirrors_replace_a_directory_that_only_the_operator_has(config, mirror, tmp_path):
    config = msgspec.structs.replace(config, location=str(tmp_path / "missing"), mirrors=(mirror.url,))
    assert open_dataset(config, 256).token_count == len(TOKENS)
    assert len(mirror.response_sizes) == 2


def test_initial_weights_come_from_an_unreliable_mirror_if_the_local_file_is_wrong(
    mirror, data_directory, tmp_path, monkeypatch
):
    model, path = MODEL_PRESETS["tiny"], data_directory / "model.safetensors"
    weights, statuses = initialize_weights(model, 0), itertools.cycle([503, 206])
    write_weights_file(split_llama_tensors(model, weights), path)
    (tmp_path / path.name).write_bytes(b"damaged")
    monkeypatch.setattr(exported_weights, "_RANGE_BYTES", 8000)
    mirror.transform_response = lambda _, headers, body: (next(statuses), headers, body)
    config = DataConfig("shards", str(tmp_path), mirrors=(mirror.url,))
    np.testing.assert_equal(exported_weights.load_exported_weights(model, config, hash_weights_file(path)), weights)


@pytest.mark.parametrize("credentials", ["ada:top secret", "ada:7/secret", "ada:a#secret", "a b:x@secret", "x/secret"])
def test_unusual_password_is_neither_printed_nor_pinned(data_directory, credentials):
    url = f"http://{credentials}@127.0.0.1/shards"
    try:
        result = str(pin_data_config(DataConfig("shards", str(data_directory), mirrors=(url,))).mirrors)
    except ValueError as error:
        result = str(error)
    assert "127.0.0.1/shards" in result
    assert "secret" not in result


def test_password_with_a_space_is_not_printed(config, mirror):
    mirror.transform_response = lambda *_: (404, {}, b"")
    with pytest.raises(DataUnavailableError, match="404") as failure:
        open_dataset(config, 256, mirror.url.replace("//", "//ada:top secret@"))
    assert "secret" not in str(failure.value)


def test_status_200_is_accepted_for_a_whole_file(config, mirror):
    def replace_status(status, headers, body):
        return (200, {}, body) if headers["Content-Range"].endswith(f"/{len(body)}") else (status, headers, body)

    mirror.transform_response = replace_status
    assert pin_data_config(DataConfig("shards", mirror.url)).content_hash == config.content_hash


def test_deadline_covers_the_headers(mirror, clock, monkeypatch):
    def send_slow_headers(handler):
        handler.wfile.write(b"HTTP/1.1 206 Partial Content\r\nContent-Range: bytes 0-0/1\r\nContent-Length: 0\r\n")
        clock.sleep(file_store.HTTP_TIMEOUT_SECONDS + 1)
        handler.wfile.write(b"\r\n")

    monkeypatch.setattr(MirrorHandler, "do_GET", send_slow_headers)
    with pytest.raises(OSError, match="cannot read"):
        file_store.HttpStore(mirror.url).read_range("manifest.json", 0, 1)


def test_mirror_that_timed_out_is_retried_within_the_backoff_if_no_other_works(clock):
    store, attempts = file_store.ReplicatedStore(["http://127.0.0.1/slow", "http://127.0.0.1/down"]), []

    def read_data(mirror):
        attempts.append(mirror.location[-4:])
        clock.sleep(20 * (attempts[-1] == "slow"))
        raise ConnectionError

    for _ in range(2):
        attempts.clear()
        with pytest.raises(DataUnavailableError):
            store.read_verified(read_data)
        clock.sleep(file_store.MAX_BACKOFF_SECONDS)
    assert attempts == ["down", "slow"]


def test_replaced_tokenizer_is_refused_before_a_run_exists(data_directory):
    (data_directory / "tokenizer.json").write_text("{}")
    with pytest.raises(DataUnavailableError, match="tokenizer_hash"):
        pin_data_config(DataConfig("shards", str(data_directory)))


def test_node_downloads_the_initial_weights_once_and_obeys_retry_after(mirror, config, tmp_path, clock, monkeypatch):
    model, path = MODEL_PRESETS["tiny"], mirror.data_directory / "model.safetensors"
    write_weights_file(split_llama_tensors(model, initialize_weights(model, 0)), path)
    data = msgspec.structs.replace(config, location=mirror.url)
    run_config = RunConfig(model=model, data=data, initial_weights_hash=hash_weights_file(path))
    monkeypatch.setattr(exported_weights, "_RANGE_BYTES", 8000)
    learner = create_learner(run_config, device="numpy", cache_directory=tmp_path / "cache")
    mirror.response_sizes.clear()
    mirror.transform_response = lambda *response: (
        (503, {"Retry-After": "60"}, b"") if len(mirror.response_sizes) == 5 else response
    )
    for _ in range(3):
        with pytest.raises(DataUnavailableError) as failure:
            learner.create_initial_checkpoint()
        assert (failure.value.retry_after_seconds, failure.value.is_temporary) == (60, True)
    clock.sleep(60)
    for _ in range(2):
        create_learner(run_config, device="numpy", cache_directory=tmp_path / "cache").create_initial_checkpoint()
    assert sum(mirror.response_sizes) < path.stat().st_size + 10


@pytest.mark.parametrize(
    "tail",
    [
        b"Transfer-Encoding: chunked\r\n\r\n-ffffffffffffffffffff\r\nabc",
        b"Transfer-Encoding: chunked\r\n\r\n-1\r\n" + bytes(2**24),
        b"Content-Type: multipart/mixed; boundary*0=a; boundary*=b\r\nContent-Length: 9\r\n\r\n",
    ],
    ids=["huge chunk", "negative chunk", "header"],
)
def test_malformed_response_is_an_ordinary_failure_in_bounded_memory(mirror, monkeypatch, tail):
    def send_response(handler):
        handler.close_connection = True
        handler.wfile.writelines([b"HTTP/1.1 206 Partial Content\r\nContent-Range: bytes 0-9/100\r\n", tail])

    monkeypatch.setattr(MirrorHandler, "do_GET", send_response)
    store = file_store.HttpStore(mirror.url)
    tracemalloc.start()
    try:
        with pytest.raises(DataUnavailableError):
            store.read_range("manifest.json", 0, 10)
        assert tracemalloc.get_traced_memory()[1] < 2**22
    finally:
        tracemalloc.stop()


def test_outage_of_several_given_mirrors_is_temporary(config, mirror, tmp_path):
    mirror.transform_response = lambda *_: (503, {}, b"")
    with pytest.raises(DataUnavailableError) as failure:
        open_dataset(msgspec.structs.replace(config, location=str(tmp_path / "missing")), 256, [mirror.url] * 2)
    assert failure.value.is_temporary


@pytest.mark.parametrize(("status", "outage_seconds"), [(503, 60), (503, 700), (404, 60)])
def test_open_dataset_waits_only_for_a_temporary_outage_within_its_timeout(
    config, mirror, status, outage_seconds, monkeypatch
):
    dataset = open_dataset(config, 2**16, mirror.url, outage_timeout_seconds=600)
    start_time = file_store.time.monotonic()
    end_time = start_time + outage_seconds

    class ThreadClock(threading.local):
        """On a shared clock, the sleeps of concurrent reads add up, and can carry a read past its timeout."""

        seconds = start_time

        def monotonic(self):
            return self.seconds

        def sleep(self, seconds):
            self.seconds += seconds + 1e-9

    monkeypatch.setattr(file_store, "time", ThreadClock())

    def read_range(store, *arguments, read=file_store.HttpStore.read_range):
        if file_store.time.monotonic() < end_time:
            raise DataUnavailableError(f"{status=}", is_temporary=status == 503)
        return read(store, *arguments)

    monkeypatch.setattr(file_store.HttpStore, "read_range", read_range)
    if (status, outage_seconds) == (503, 60):
        assert (dataset.sample_batch(b"", 4, 8) == open_dataset(config, 2**16).sample_batch(b"", 4, 8)).all()
    else:
        with pytest.raises(DataUnavailableError, match=f"{status=}"):
            dataset.sample_batch(b"", 4, 8)


def test_outage_of_a_given_mirror_does_not_hide_steered_data(config, mirror):
    mirror.transform_response = lambda *_: (503, {}, b"")
    learner = create_learner(RunConfig(model=MODEL_PRESETS["tiny"]), mirror.url, "numpy")
    assert learner._open_task_data(config).content_hash == config.content_hash


def test_cache_serves_a_restart_while_the_stored_mirror_answers_404(config, mirror, tmp_path):
    config, locations = (
        msgspec.structs.replace(config, location=str(tmp_path / "missing")),
        StoredLocations([mirror.url]),
    )
    open_dataset(config, 256, locations, tmp_path / "cache")
    mirror.transform_response = lambda *_: (404, {}, b"")
    assert open_dataset(config, 256, locations, tmp_path / "cache").content_hash == config.content_hash


def test_second_given_location_serves_once_the_first_fails(config, mirror, data_directory, tmp_path):
    expected = open_dataset(config, 256).sample_batch(b"", 4, 8)
    config = msgspec.structs.replace(config, location=str(tmp_path / "missing"))
    dataset = open_dataset(config, 256, [mirror.url, str(data_directory)])
    mirror.transform_response = lambda *_: (503, {}, b"")
    assert (dataset.sample_batch(b"", 4, 8) == expected).all()


@pytest.mark.parametrize("response", [(200, {}, b"other manifest"), (503, {}, b"")], ids=["other-data", "outage"])
def test_local_copy_precedes_a_stored_mirror_without_the_data(config, mirror, response):
    mirror.transform_response = lambda *_: response
    assert list_locations(config, StoredLocations([mirror.url])) == [config.location, mirror.url]


def test_mirrors_of_the_run_precede_a_stored_mirror_with_other_data(config, mirror):
    mirror.transform_response = lambda *_: (200, {}, b"other manifest")
    config = msgspec.structs.replace(config, location=f"{mirror.url}new", mirrors=(f"{mirror.url}backup",))
    assert list_locations(config, StoredLocations([mirror.url])) == [config.location, *config.mirrors, mirror.url]


def test_local_copy_does_not_hide_steered_data_at_the_same_location(config, mirror, data_directory, tmp_path):
    config = msgspec.structs.replace(config, location=mirror.url)
    copy_path = shutil.copytree(data_directory, tmp_path / "copy")
    learner = create_learner(RunConfig(model=MODEL_PRESETS["tiny"], data=config), copy_path, "numpy")
    shutil.copytree(copy_path, data_directory / "added")
    steered = pin_data_config(DataConfig("shards", mirror.url, mixture=(MixtureComponent("added", 1),)))
    assert learner._open_task_data(steered).sample_batch(b"", 4, 8).any()


def test_verifier_waits_for_an_outage_when_it_opens_steered_data(config, mirror, clock):
    mirror.transform_response = lambda *response: (503, {}, b"") if clock.seconds < 60 else response
    learner = create_learner(RunConfig(model=MODEL_PRESETS["tiny"]), None, "numpy", outage_timeout_seconds=600)
    steered = msgspec.structs.replace(config, location=mirror.url)
    assert learner._open_task_data(steered).content_hash == config.content_hash


def test_corrupt_download_of_the_initial_weights_is_repeated(mirror):
    model, path = MODEL_PRESETS["tiny"], mirror.data_directory / "model.safetensors"
    write_weights_file(split_llama_tensors(model, weights := initialize_weights(model, 0)), path)
    mirror.transform_response = lambda status, headers, body: (
        (status, headers, body[::-1] if len(mirror.response_sizes) == 1 else body)
    )
    config = DataConfig("shards", mirror.url)
    np.testing.assert_equal(exported_weights.load_exported_weights(model, config, hash_weights_file(path)), weights)


def test_mirror_of_steered_data_does_not_hide_a_directory_source(mirror, tmp_path):
    config = pin_data_config(DataConfig("directory", str(tmp_path)))
    assert open_dataset(config, 256, [mirror.url, str(tmp_path)]).content_hash == config.content_hash


def test_slow_first_mirror_does_not_delay_the_initial_weights(mirror, config, monkeypatch):
    model, path = MODEL_PRESETS["tiny"], mirror.data_directory / "model.safetensors"
    write_weights_file(split_llama_tensors(model, initialize_weights(model, 0)), path)
    slow_url, slow_lengths = f"{mirror.url}/slow", []

    def read_range(store, file_name, offset, length):
        if store.location == slow_url:
            slow_lengths.append(length)
        return file_store.DirectoryStore(str(mirror.data_directory)).read_range(file_name, offset, length)

    monkeypatch.setattr(file_store.HttpStore, "read_range", read_range)
    monkeypatch.setattr(exported_weights, "time", SimpleNamespace(monotonic=lambda: sum(slow_lengths) / 12_000))
    config = msgspec.structs.replace(config, location=slow_url, mirrors=(mirror.url,))
    exported_weights.load_exported_weights(model, config, hash_weights_file(path))
    assert sum(slow_lengths) < path.stat().st_size / 2


def test_initial_weights_download_from_a_mirror_that_shortens_ranges(mirror):
    model, path = MODEL_PRESETS["tiny"], mirror.data_directory / "model.safetensors"
    write_weights_file(split_llama_tensors(model, weights := initialize_weights(model, 0)), path)
    mirror.transform_response = lambda status, headers, body: (status, headers, body[:5000])
    config = DataConfig("shards", mirror.url)
    np.testing.assert_equal(exported_weights.load_exported_weights(model, config, hash_weights_file(path)), weights)
