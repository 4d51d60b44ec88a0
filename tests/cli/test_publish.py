"""`loom publish`, and the download of its files from a server without range requests."""

import functools
import http.server
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from loom_mesh.api import checkpoint_mirror, mirror_publication
from loom_mesh.api.checkpoint_mirror import INDEX_FILE_NAME, CheckpointMirror, open_mirror
from loom_mesh.api.http_client import ApiError
from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.cli.files import write_json
from loom_mesh.crypto.blob_tree import read_chunks
from loom_mesh.errors import ChainError
from loom_mesh.storage.memory import MemoryStore


@pytest.fixture(autouse=True)
def use_small_files(monkeypatch):
    monkeypatch.setattr(checkpoint_mirror, "FILE_BYTES", 16384)
    monkeypatch.setattr(checkpoint_mirror, "RETRY_DELAYS_SECONDS", (0,))


@pytest.fixture
def file_server(run_loom):
    class Handler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            server.paths.append(self.path)
            if server.failure_count:
                server.failure_count -= 1
                if server.failure_status:
                    self.send_response(server.failure_status)
                    for name, value in server.failure_headers.items():
                        self.send_header(name, value)
                    self.end_headers()
            elif self.path.endswith("/index"):  # The rule for "clean URLs".
                self.send_error(404)
            else:
                super().do_GET()

    with http.server.HTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=Path.cwd())) as server:
        server.paths, server.failure_count, server.url = [], 0, f"http://127.0.0.1:{server.server_port}/mirror/"
        server.failure_status, server.failure_headers = None, {}
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def start_copy(chain, location, store, epoch=4, max_chunk_count=1000):
    mirror, root = CheckpointMirror(location, chain.genesis.run_id), chain.archive.read_weights_root(epoch)

    def store_step(step):
        store.write_batch({}, step.blobs)
        return step.stored_count, step.total_count

    return map(
        store_step, mirror.fetch_blobs(epoch, root, chain.genesis.plan.chunk_bytes, max_chunk_count, store.has_blob)
    )


def list_files(directory):
    return {str(path.relative_to(directory)) for path in Path(directory).rglob("*") if path.is_file()}


def test_download_resumes_after_a_restart_and_a_dropped_connection(run_loom, stored_chain, file_server):
    assert "epoch 4" in run_loom("publish --output-directory mirror", stored_chain.directory.path).stdout
    store = MemoryStore()
    next(start_copy(stored_chain, file_server.url, store))
    steps = start_copy(stored_chain, file_server.url, store)
    file_server.failure_count = 1
    *earlier_steps, (stored_count, total_count) = steps
    assert earlier_steps and stored_count == total_count and file_server.paths.count("/mirror/epoch-4/0") == 1
    content = b"".join(read_chunks(stored_chain.archive.read_weights_root(4), store.read_blob))
    assert content == b"".join(stored_chain.learner.serialize_checkpoint(stored_chain.tips[4].checkpoint))
    assert list(start_copy(stored_chain, "mirror", store)) == [(total_count, total_count)]


@pytest.mark.parametrize("name", [INDEX_FILE_NAME, "1"])
@pytest.mark.parametrize("alter", [bytes.swapcase, lambda data: data[:-1], lambda data: data + b"0", lambda _: b""])
def test_altered_file_is_refused(run_loom, stored_chain, name, alter):
    run_loom("publish --output-directory mirror", stored_chain.directory.path)
    (path := Path("mirror/epoch-4", name)).write_bytes(alter(path.read_bytes()))
    with pytest.raises(ChainError, match="does not match the certified weights_root"):
        list(start_copy(stored_chain, "mirror", MemoryStore()))


def test_publication_keeps_the_previous_checkpoint_and_refuses_bad_input(
    run_loom, stored_chain, create_stored_chain, start_api, caplog
):
    url, other = start_api(stored_chain), create_stored_chain(names=("a", "b", "c", "d"))
    for options in ("--epoch 2", "--epoch 5", "", ""):
        assert run_loom(f"publish {url} --output-directory mirror {options}").exit_status == 0
    assert open_mirror("mirror", stored_chain.genesis.run_id).epochs == (6, 5)
    assert sorted(path.name for path in Path("mirror").glob("[!.]*")) == ["checkpoints.json", "epoch-5", "epoch-6"]
    for arguments, expected in (
        ((url, "--epoch", 0), "needs no mirror"),
        ((stored_chain.directory.path, "--epoch", 5), "snapshots only of epochs [4]"),
        ((other.directory.path,), f"holds run {stored_chain.run_id}"),
    ):
        assert expected in run_loom("publish --output-directory mirror", *arguments).stderr
    for location in ("mirror", "missing", url):
        caplog.clear()
        assert open_mirror(location, other.genesis.run_id) is None and "ignoring --weights-from" in caplog.text


@pytest.mark.parametrize("has_failure", [False, True])
def test_publication_deletes_none_of_the_users_files(run_loom, stored_chain, start_api, monkeypatch, has_failure):
    url, user_files = start_api(stored_chain), {"epoch-4/notes.txt", "epoch-1/0", ".download", "epoch-4/model/0"}
    for name in user_files:
        Path("mirror", name).parent.mkdir(parents=True, exist_ok=True)
        Path("mirror", name).write_text("results")
    if has_failure:
        monkeypatch.setattr(RemoteNode, "download_checkpoint", Mock(side_effect=ApiError("status 502")))
    for epoch in (4, 5, 6):
        assert run_loom(f"publish {url} --output-directory mirror --epoch {epoch}").exit_status == 2 * has_failure
    assert (
        "epoch-1/0 is not part of this mirror" in run_loom(f"publish {url} --output-directory mirror --epoch 1").stderr
    )
    other_files = {name for name in list_files("mirror") if not name.startswith(("epoch-5", "epoch-6", "checkpoints"))}
    assert other_files == user_files and {Path("mirror", name).read_text() for name in user_files} == {"results"}


def test_publication_removes_what_a_killed_one_has_left(run_loom, stored_chain, start_api, monkeypatch):
    command = f"publish {start_api(stored_chain)} --output-directory mirror --epoch"
    with monkeypatch.context() as patch:
        patch.setattr(mirror_publication, "_delete_unlisted_files", Mock())
        patch.setattr(mirror_publication, "_write_manifest", Mock(side_effect=OSError))
        run_loom(command, 3)
    Path("mirror/epoch-3/0.0123abcd.tmp").touch()
    Path("mirror/checkpoints.json.0123abcd.tmp").touch()
    assert run_loom(command, 4).exit_status == 0
    assert sorted(path.name for path in Path("mirror").iterdir()) == ["checkpoints.json", "epoch-4"]


def test_lagging_source_does_not_evict_the_latest_checkpoint(run_loom, stored_chain, start_api):
    url = start_api(stored_chain)
    for epoch in (6, 2, 3):
        run_loom(f"publish {url} --output-directory mirror --epoch {epoch}")
    assert set(open_mirror("mirror", stored_chain.genesis.run_id).epochs) == {3, 6}


def test_publication_after_a_migration_replaces_the_retired_run(run_loom, stored_chain):
    command = "publish --output-directory mirror", stored_chain.directory.path
    run_loom(*command)
    write_json(Path("member.json"), stored_chain.genesis.members[0])
    assert run_loom("migrate", stored_chain.directory.path, "--device=numpy", "--members=member.json").exit_status == 0
    assert (result := run_loom(*command)).exit_status == 0, result.stderr
    manifest = checkpoint_mirror.read_manifest("mirror")
    assert manifest.run_id != stored_chain.run_id and manifest.epochs == (0,)
    assert sorted(path.name for path in Path("mirror").iterdir()) == ["checkpoints.json", "epoch-0"]


def read_mirror_files():
    return {path: path.is_file() and path.read_bytes() for path in Path("mirror").rglob("*")}


def test_successor_at_a_url_replaces_a_run_only_with_its_run_id(
    run_loom, stored_chain, create_stored_chain, start_api, monkeypatch
):
    run_loom("publish --output-directory mirror", stored_chain.directory.path)
    expected_files, successor = read_mirror_files(), create_stored_chain(names=("a", "b", "c", "d")).append_epochs(1)
    command = "publish --output-directory mirror", start_api(successor)
    monkeypatch.setattr(type(successor.genesis), "ancestor_run_ids", (stored_chain.genesis.run_id,))
    assert "--run-id" in run_loom(*command).stderr
    assert read_mirror_files() == expected_files
    assert (result := run_loom(*command, "--run-id", successor.run_id)).exit_status == 0, result.stderr
    assert checkpoint_mirror.read_manifest("mirror").run_id == successor.run_id


@pytest.mark.parametrize("epoch_offset", [0, 1])
def test_false_weights_of_a_successor_change_no_file(run_loom, stored_chain, epoch_offset):
    run_loom("publish --output-directory mirror", stored_chain.directory.path)
    expected_files, epoch = read_mirror_files(), checkpoint_mirror.read_manifest("mirror").epochs[0] + epoch_offset
    with pytest.raises(ChainError, match="do not match"):
        mirror_publication.publish_checkpoint(
            Path("mirror"), bytes(32), epoch, bytes(32), 1024, [bytes(40000)], [stored_chain.genesis.run_id]
        )
    assert read_mirror_files() == expected_files


@pytest.mark.parametrize(
    ("status", "headers", "expected_delay"), [(503, {}, 0), (502, {}, 0), (429, {"Retry-After": "3"}, 3)]
)
def test_temporary_error_is_retried(run_loom, stored_chain, file_server, monkeypatch, status, headers, expected_delay):
    run_loom("publish --output-directory mirror", stored_chain.directory.path)
    monkeypatch.setattr(checkpoint_mirror, "time", SimpleNamespace(sleep=(delays := []).append))
    file_server.failure_status, file_server.failure_headers, file_server.failure_count = status, headers, 1
    steps = start_copy(stored_chain, file_server.url, MemoryStore())
    file_server.failure_count = 1
    *_, (stored_count, total_count) = steps
    assert (stored_count, delays[1:]) == (total_count, [expected_delay])


def test_oversized_index_is_not_retried(run_loom, stored_chain, file_server):
    run_loom("publish --output-directory mirror", stored_chain.directory.path)
    with pytest.raises(ApiError, match="exceeds"):
        list(start_copy(stored_chain, file_server.url, MemoryStore(), max_chunk_count=1))
    assert len(file_server.paths) == 2


def test_deeply_nested_manifest_is_ignored(tmp_path):
    (tmp_path / "checkpoints.json").write_text('{"a":' + "[" * 1500 + "]" * 1500 + "}")
    assert open_mirror(str(tmp_path), bytes(32)) is None
