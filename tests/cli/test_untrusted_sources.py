"""Reading commands give the true result or fail, whatever their source holds, and keep refuted and absent apart."""

import random
import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.api.client import MeshClient
from loom_mesh.api.http_client import ApiError, NodeBusyError, fetch_json
from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.api.views import CheckpointView, describe_credits, describe_overview
from loom_mesh.audit.light_client import LightClient
from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.audit.verify import replay_update
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import ExpiredAccount, PaceDeclaration
from loom_mesh.errors import ChainError
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.archive import Archive


def forge_snapshot(chain, archive, epoch, state_epoch):
    """Store other weights as the snapshot of `epoch`, with an entry that names their root."""
    checkpoint, entry = chain.tips[1].checkpoint, chain.archive.read_entry(epoch or 1)
    checkpoint = type(checkpoint)(epoch, checkpoint.tensors)
    block = replace(entry.block, epoch=epoch, weights_root=archive.rules.hash_checkpoint(chain.learner, checkpoint))
    state = msgspec.Raw(chain.tips[state_epoch].state.encode_fields())
    archive.replace_snapshot(chain.learner, Tip(chain.tips[epoch].state, checkpoint))
    archive.write_values({f"entry/{epoch}": replace(entry, block=block), f"state/{epoch}": state})


def tamper_with_store(chain, archive, generator):
    store = archive.store
    keys = ["latest_epoch", "first_epoch", *(f"{kind}/{epoch}" for kind in ("entry", "state") for epoch in range(8))]
    stored_key, key = generator.choice([key for key in keys if store.read_record(key)]), generator.choice(keys)
    value = bytearray(store.read_record(stored_key))
    match generator.choice(["alter", "copy", "swap", "remove", "number", "blob", "add snapshot", "remove snapshot"]):
        case "alter":
            value[generator.randrange(len(value))] ^= 1 << generator.randrange(8)
            store.write_batch({stored_key: bytes(value)})
        case "copy":
            store.write_batch({key: bytes(value)})
        case "swap":
            store.write_batch({key: bytes(value), stored_key: store.read_record(key) or b""})
        case "remove":
            store.write_batch({stored_key: b""})
        case "number":
            archive.write_values({generator.choice(keys[:2]): generator.randrange(-1, 9)})
        case "blob":
            store.delete_blobs([generator.choice(chain.archive.read_entry(generator.randint(1, 6)).manifest).digest])
        case "add snapshot":
            forge_snapshot(chain, archive, generator.randint(0, 6), generator.randint(0, 6))
        case "remove snapshot":
            store.delete_snapshot(4)


@pytest.mark.slow
@pytest.mark.parametrize("command", ["export", "verify", "replay", "credits"])
def test_tampered_directory_gives_the_true_result_or_fails(run_loom, stored_chain, command):
    options = {"export": "--device numpy --output-directory model", "credits": ""}

    def read_result():
        result = run_loom(f"{command} copy {options.get(command, '--device numpy --workers 1')}")
        shutil.rmtree("copy")
        shutil.rmtree("model", ignore_errors=True)
        return None if result.exit_status else result.stdout.partition("Time")[0]

    shutil.copytree(stored_chain.directory.path, "copy")
    expected, results = read_result(), {}
    for seed in range(40):
        shutil.copytree(stored_chain.directory.path, "copy")
        with DataDirectory(Path("copy")).open_store() as store:
            tamper_with_store(stored_chain, Archive(stored_chain.archive.rules, store), random.Random(seed))
        results[read_result()] = seed
    assert expected and results.keys() == {expected, None}, results


def test_export_refuses_a_forged_snapshot_with_the_state_of_a_later_epoch(run_loom, create_stored_chain):
    chain = create_stored_chain(snapshot_interval_epochs=1).append_epochs(4)
    for epoch in (3, 4):
        chain.archive.store.delete_snapshot(epoch)
    forge_snapshot(chain, chain.archive, 2, 4)
    trust_options = f"--run-id {chain.run_id} --trusted-checkpoint 4:{chain.tip.state.block_hash.hex()}"
    result = run_loom(f"export --device numpy --output-directory model {trust_options}", chain.directory.path)
    assert result.exit_status == 1


def test_initial_weights_are_those_of_the_genesis(run_loom, stored_chain):
    command, path = "export --device numpy --epoch 0 --output-directory", stored_chain.directory.path
    expected_hash = run_loom(command, "original", path).stdout.split()[-1]
    forge_snapshot(stored_chain, stored_chain.archive, 0, 0)
    assert run_loom(command, "model", path).stdout.split()[-1] == expected_hash


def test_corrupt_latest_epoch_follows_from_the_entries(stored_chain):
    stored_chain.archive.store.write_batch({"latest_epoch": b""})
    assert stored_chain.archive.read_latest_epoch() == 6


def test_absent_data_is_no_failed_check(run_loom, stored_chain, start_api):
    stored_chain.archive.store.delete_blobs([stored_chain.archive.read_entry(6).manifest[0].digest])
    assert run_loom("verify --device numpy", stored_chain.directory.path).exit_status == 2
    with pytest.raises(ApiError):
        MeshClient(url := start_api(stored_chain), stored_chain.run_id).fetch_checkpoint(7)
    stored_chain.archive.store.write_batch({"entry/2": b""})
    assert run_loom("verify --device numpy", url).exit_status == 2


def test_node_in_catch_up_serves_named_epochs_and_denies_none(run_loom, stored_chain, start_api):
    stored_chain.status_fields = {"is_caught_up": False}
    with pytest.raises(NodeBusyError, match="status 503"):
        fetch_json(url := start_api(stored_chain), "/v1/checkpoints/7", CheckpointView, 1)
    assert run_loom("credits --last-epoch 5", url).exit_status == 0


def test_latest_epoch_never_precedes_the_trusted_one(run_loom, stored_chain, start_api, monkeypatch):
    url, block_hash = start_api(stored_chain), stored_chain.tip.state.block_hash.hex()
    monkeypatch.setattr(RemoteNode, "fetch_latest_epoch", lambda self: 1)
    assert MeshClient(url, stored_chain.run_id, (6, block_hash)).fetch_checkpoint().epoch == 6
    assert block_hash in run_loom(f"export {url} --output-directory model --trusted-checkpoint 6:{block_hash}").stdout
    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode(b'{"epoch": -1, "hash": ""}', type=CheckpointView)


@pytest.mark.parametrize("epoch", [2, 4, 7])
def test_client_stops_at_a_second_certified_history(create_stored_chain, epoch):
    chain = create_stored_chain(snapshot_interval_epochs=1).append_epochs(3)
    (fork := create_stored_chain(snapshot_interval_epochs=1)).append_epoch(forged_group=1)
    (client := LightClient(source := Archive(chain.archive.rules, chain.archive.store))).read_epoch(3)
    source.store = fork.append_epochs(6).archive.store
    for requested_epoch in (epoch, 3):
        with pytest.raises(ChainError, match="the run has forked"):
            client.read_epoch(requested_epoch)


def test_credit_views_include_expired_accounts(create_stored_chain):
    chain, account = create_stored_chain(), ExpiredAccount(bytes(16), 17, True)
    state = replace(chain.tip.state, expired_accounts={0: (account,)})
    assert [(node.credit, node.is_banned) for node in describe_credits(state).nodes[4:]] == [(17, True)]
    overview = describe_overview(chain.genesis, state, [], None)
    assert (overview["leaderboard"][0]["credit"], overview["membership"]["banned_count"]) == (17, 1)


@pytest.mark.parametrize("lacks_history", [False, True])
def test_verify_warns_of_a_node_that_lacks_old_epochs(run_loom, create_stored_chain, start_api, lacks_history):
    chain = create_stored_chain().append_epochs(1)
    chain.status_fields = {"lacks_history": lacks_history}
    result = run_loom(f"verify {start_api(chain)} --device numpy --workers 1")
    assert (result.exit_status, "--keep-history" in result.stderr) == (0, lacks_history)


def test_replayed_block_must_precede_the_trusted_checkpoint(stored_chain, create_stored_chain):
    fork = create_stored_chain().append_epochs(2)
    fork.append_epoch(body=[PaceDeclaration(1000)])
    stored_chain.archive.write_values({"entry/3": fork.archive.read_entry(3)})
    stored_chain.archive.trusted_checkpoint = 6, stored_chain.tip.state.block_hash
    with pytest.raises(ChainError, match="epoch 3: the source has hash"):
        replay_update(stored_chain.archive, stored_chain.create_learner, 3, 0)


def test_replay_selects_the_latest_epoch_that_has_merged_its_group(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(1)
    chain.append_epoch(contributors=[(1,), (1,)])
    assert "epoch 1, group 0 replays" in run_loom("replay --device numpy --workers 1", chain.directory.path).stdout


def test_replay_uses_the_block_that_it_has_verified(run_loom, stored_chain, start_api, monkeypatch):
    """The readers of earlier releases would not compare a second response with the trusted checkpoint."""
    replay = LiveReader.replay_update

    def replay_from_altered_source(*arguments):
        stored_chain.archive.write_values({"entry/3": replace(stored_chain.archive.read_entry(3), manifest=())})
        return replay(*arguments)

    monkeypatch.setattr(LiveReader, "replay_update", replay_from_altered_source)
    options = f"--device numpy --workers 1 --epoch 3 --trusted-checkpoint 6:{stored_chain.tip.state.block_hash.hex()}"
    assert "replays bit-exactly" in run_loom(f"replay {start_api(stored_chain)} {options}").stdout
