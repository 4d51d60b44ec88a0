"""Every release must open the data directories of the earlier ones. Add a directory per format; never regenerate one.

`released_runs/version_2` is the directory of one of four `loom node` processes on loopback. Its key is for tests only.
"""

import shutil
from pathlib import Path

import pytest

from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import bind_store, find_genesis_member, read_genesis
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.learner_setup import create_learner
from loom_mesh.node.vote_store import VoteStore
from loom_mesh.storage.archive import Archive

RUN_ID = "8684fe12694474e02dd2688b7e427855e1b5bdc7be222af6ea010966d065d1d1"
FINAL_HASH = "8292460959cf07a4ece646878b3ee038d8788ea8cc2011ed427dc94da51f3aaa"
FINAL_EPOCH = 7
SNAPSHOT_EPOCH = 4


@pytest.fixture
def directory(tmp_path):
    directory = DataDirectory(shutil.copytree(Path(__file__).parent / "released_runs/version_2", tmp_path / "node"))
    directory.key_path.chmod(0o600)  # Git does not store this mode.
    return directory


def test_node_opens_its_key_vote_log_snapshot_and_chain(directory):
    genesis, key = read_genesis(directory), NodeKey(read_key_file(directory.key_path))
    assert genesis.run_id.hex() == RUN_ID
    assert find_genesis_member(genesis, key).identity.transport_key == key.transport_key
    learner = create_learner(genesis, device="numpy")
    with directory.open_store() as store:
        bind_store(store, genesis)
        archive = Archive(ChainRules(genesis), store)
        assert VoteStore(archive, key.transport_key).get_log(FINAL_EPOCH).prepared_digest.hex() == FINAL_HASH
        assert archive.read_nearest_snapshot(learner, FINAL_EPOCH).state.epoch == SNAPSHOT_EPOCH
        state = archive.rules.apply_entry(archive.read_state(SNAPSHOT_EPOCH - 1), archive.read_entry(SNAPSHOT_EPOCH))
        assert archive.read_value(f"state/{SNAPSHOT_EPOCH}", ChainState) == state
        tip = archive.read_latest_tip(learner)
        assert tip.state.block_hash.hex() == FINAL_HASH
        weights_root = compute_weights_root(learner, tip.checkpoint, genesis.plan.chunk_bytes)
        assert weights_root == archive.read_entry(FINAL_EPOCH).block.weights_root


def test_verify_replays_the_run(directory, run_loom):
    result = run_loom(f"verify --device numpy --workers 1 --run-id {RUN_ID}", directory.path)
    assert result.exit_status == 0, result.stderr
    assert f"epoch {FINAL_EPOCH}, hash {FINAL_HASH}" in result.stdout and "14 updates" in result.stdout
