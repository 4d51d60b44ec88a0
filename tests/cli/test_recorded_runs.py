"""Releases 0.2.0 to 0.4.0 wrote these runs of `released_runs`, with their exports, credits and verification output."""

import asyncio
import contextlib
import json
import re
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from loom_mesh.api.checkpoint_mirror import CheckpointMirror
from loom_mesh.api.client import MeshClient
from loom_mesh.api.history import History, RetiredRunView
from loom_mesh.api.http_client import fetch_json
from loom_mesh.api.views import CreditsView
from loom_mesh.audit.run_readers import open_run_reader
from loom_mesh.cli.recruiting.signup_store import SignupStore
from loom_mesh.cli.sources import open_stored_run
from loom_mesh.crypto.blob_tree import build_index_blobs, read_chunks
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.dataset import StoredLocations
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.stored_runs.genesis_4.chain.records import LedgerEntry
from loom_mesh.stored_runs.interface import ReplayOptions

RUNS_PATH = Path(__file__).parent / "released_runs"
ALL_RUNS = pytest.mark.parametrize(
    "options", ["protocol_1", "upgraded", "protocol_2", "protocol_3", "successor", "data_sources"], indirect=True
)
ONE_RUN = pytest.mark.parametrize("options", ["successor"], indirect=True)


@pytest.fixture
def options(request, run_loom):
    """Copy the run to the working directory, and return the options that its replay needs."""
    shutil.copytree(RUNS_PATH / request.param, ".", dirs_exist_ok=True)
    return "--device numpy" + " --training-data shards --training-data text" * Path("shards").exists()


def read_output(run_loom, command):
    result = run_loom(command)
    assert result.exit_status == 0, result.stderr
    return result.stdout


def assert_same_export(expected_directory="export"):
    assert Path("model/model.safetensors").read_bytes() == Path(expected_directory, "model.safetensors").read_bytes()
    certificates = (json.loads(Path(name, "certificate.json").read_bytes()) for name in ("model", expected_directory))
    assert next(certificates) == next(certificates)


@ALL_RUNS
@pytest.mark.slow
def test_verify_prints_the_result_of_the_release(options, run_loom):
    lines = read_output(run_loom, f"verify node0 --workers 1 {options}").splitlines()
    assert lines[:4] == Path("verify.txt").read_text().splitlines()[:4]


@ALL_RUNS
def test_credit_and_bans_are_those_of_the_release(options, run_loom):
    assert read_output(run_loom, "credits node0").splitlines() == Path("credits.csv").read_text().splitlines()


@ALL_RUNS
def test_export_equals_that_of_the_release_and_both_verify(options, run_loom):
    read_output(run_loom, f"export node0 --output-directory model {options}")
    assert_same_export()
    for name in ("model", "export"):
        read_output(run_loom, f"verify node0 --model {name} {options}")


@ALL_RUNS
def test_latest_update_replays(options, run_loom):
    assert "replays bit-exactly" in read_output(run_loom, f"replay node0 --workers 1 {options}")


@ONE_RUN
@pytest.mark.slow
def test_predecessor_opens_in_the_directory_of_its_successor(options, run_loom):
    source = f"node0 --run-id {json.loads(Path('predecessor-export/certificate.json').read_bytes())['run_id']}"
    assert (
        read_output(run_loom, f"credits {source}").splitlines()
        == Path("predecessor-credits.csv").read_text().splitlines()
    )
    read_output(run_loom, f"export {source} --output-directory model {options}")
    assert_same_export("predecessor-export")
    read_output(run_loom, f"verify {source} --workers 2 {options}")


@pytest.mark.parametrize("options", ["protocol_1", "successor"], indirect=True)
@pytest.mark.parametrize("field", ["block", "body", "certificate", "manifest"])
def test_altered_entry_fails_each_verification(options, run_loom, field):
    replace, directory = msgspec.structs.replace, DataDirectory(Path("node0"))
    with directory.open_store() as store:
        entries = [msgspec.msgpack.decode(store.read_record(f"entry/{i}"), type=LedgerEntry) for i in range(1, 21)]
        entry, other = entries[5], entries[4]
        changes = {
            "block": replace(entry.block, weights_root=other.block.weights_root),
            "body": entry.body + next(item.body for item in entries if item.body),
            "certificate": replace(entry.certificate, aggregate=other.certificate.aggregate),
            "manifest": other.manifest,
        }
        store.write_batch({"entry/6": msgspec.msgpack.encode(replace(entry, **{field: changes[field]}))})
    result = run_loom(f"verify node0 --workers 1 {options}")
    assert result.exit_status == 1 and "epoch 6:" in result.stderr
    with open_stored_run(directory) as reader, pytest.raises(ChainError, match="epoch 6:"):
        verifier = reader.create_verifier()
        for epoch in range(1, 7):
            verifier.append_entry(reader.read_entry(epoch).encoded_entry)


@ONE_RUN
@pytest.mark.slow
def test_node_of_this_release_serves_the_run(options, run_loom, create_stored_chain, start_api):
    with open_stored_run(DataDirectory(Path("node0"))) as reader:
        chain, run_id, state = create_stored_chain(), reader.header.run_id.hex(), reader.read_state(24)
        chain.find_retired_run = lambda _: RetiredRunView(reader, state.epoch, state.history_peaks, lambda *_: False)
        url = f"{start_api(chain)}/runs/{run_id}"
        assert read_output(run_loom, f"credits {url}").splitlines() == Path("credits.csv").read_text().splitlines()
        lines = read_output(run_loom, f"verify {url} --workers 1 {options}").splitlines()
        assert lines[:4] == Path("verify.txt").read_text().splitlines()[:4]
        read_output(run_loom, f"export {url} --output-directory model")
        assert_same_export()
        client = MeshClient(url, run_id)
        np.testing.assert_equal(client.fetch_llama_weights(), safetensors.numpy.load_file("export/model.safetensors"))
        assert client.fetch_credits() == fetch_json(url, "/v1/credits", CreditsView)
        assert client.fetch_checkpoint(3).hash == reader.read_entry(3).block_hash.hex()


@ONE_RUN
def test_command_for_a_running_mesh_names_the_migration(options, run_loom):
    result = run_loom("steer show node0")
    assert result.exit_status == 2 and "`loom migrate`" in result.stderr


@pytest.mark.parametrize("options", ["data_sources"], indirect=True)
def test_api_rebuilds_lost_deltas_and_adopted_weights_from_moved_data(options):
    async def load_checkpoint(reader):
        moved_data = msgspec.structs.replace(reader.header.data, location=str(Path("shards").resolve()))
        locations = StoredLocations([str(Path("text").resolve()), moved_data.location])
        reader.load_weights(0, ReplayOptions(device="numpy", moved_data=moved_data), lambda _, epochs: epochs)
        builder = reader.create_checkpoint_builder(ReplayOptions(locations, "numpy", moved_data=moved_data))
        with contextlib.closing(History(reader, lambda: builder, lambda *_: False)) as history:
            return b"".join(builder.serialize_checkpoint(await history.load_tip(21)))

    directory = DataDirectory(Path("node0"))
    with directory.open_store() as store:
        reader = open_run_reader(directory.genesis_path.read_bytes(), store)
        store.delete_blobs(digests := reader.read_entry(2).part_digests)
        index_blobs = build_index_blobs([asyncio.run(load_checkpoint(reader))], reader.header.chunk_bytes)
        assert hash_bytes(index_blobs[-1]) == reader.read_entry(21).weights_root
        assert digests and all(map(store.has_blob, digests))


@pytest.mark.parametrize("options", ["protocol_3"], indirect=True)
def test_invitation_file_of_the_release_gives_statuses_and_labels(options, run_loom):
    assert read_output(run_loom, "invitations node0").splitlines() == Path("invitations.csv").read_text().splitlines()
    path = Path("invitations.json")
    path.write_text(re.sub(r'"label": ?""', '"label": "Grace"', path.read_text(), count=1))
    rows = read_output(run_loom, "credits node0 --labels").splitlines()
    assert [row.split(",")[2] for row in rows if row.endswith(",Grace")] == ["node6"]


@pytest.mark.parametrize("options", ["protocol_3"], indirect=True)
def test_signup_database_of_the_release_opens(options, run_loom):
    assert read_output(run_loom, "signup list --all").splitlines() == Path("signup.txt").read_text().splitlines()
    store, token = SignupStore(Path("signup")), Path("signup-Grace.txt").read_text().removeprefix("token=")
    store.collect_line(token)
    assert store.find_request(token)[1] in Path("signup-lines.txt").read_text().split()


@pytest.mark.parametrize("options", ["protocol_3"], indirect=True)
def test_mirror_of_the_release_gives_its_snapshot(options):
    with open_stored_run(DataDirectory(Path("node0"))) as reader:
        mirror, root = CheckpointMirror("mirror", reader.header.run_id), reader.read_entry(288).weights_root
        steps = mirror.fetch_blobs(288, root, reader.header.chunk_bytes, 1000, lambda _: False)
        blobs = {hash_bytes(blob): blob for step in steps for blob in step[0]}
        assert list(read_chunks(root, blobs.get)) == list(read_chunks(root, reader.source.read_blob))
