"""`loom publish`, and the download of its files from a server without range requests."""

import functools
import http.server
import threading
from pathlib import Path

import pytest

from loom_mesh.api import checkpoint_mirror
from loom_mesh.api.checkpoint_mirror import CheckpointMirror, open_mirror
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
            else:
                super().do_GET()

    with http.server.HTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=Path.cwd())) as server:
        server.paths, server.failure_count, server.url = [], 0, f"http://127.0.0.1:{server.server_port}/mirror/"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def start_copy(chain, location, store, epoch=4):
    mirror, root = CheckpointMirror(location, chain.genesis.run_id), chain.archive.read_weights_root(epoch)
    return mirror.copy_chunks(epoch, root, chain.genesis.plan.chunk_bytes, store)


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


@pytest.mark.parametrize("name", ["index", "1"])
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
