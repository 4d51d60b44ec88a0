"""Commands on a directory whose successor has finalized no epoch."""

import argparse
import os
import shutil
import stat
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.admission import create_invitation, create_ticket, verify_admission
from loom_mesh.chain.reachability import PUBLIC
from loom_mesh.chain.records import Identity, Upgrade
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.admit import list_ticket_peers
from loom_mesh.cli.data_locations import store_data_locations
from loom_mesh.cli.files import write_json
from loom_mesh.cli.invitation_line import InvitationLine, redeem_invitation
from loom_mesh.cli.node_files import PeerList, RunFiles, check_admission, list_bootstrap_peers, read_run_files
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES, NodeKey
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.network.addresses import pack_address
from loom_mesh.network.interface import NetworkStatus
from loom_mesh.network.path_messages import AddressRecord, NodeAddresses
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import bind_store, read_genesis
from loom_mesh.node.known_mesh import KnownMesh, _add_checksum
from loom_mesh.node.network_setup import NetworkState
from loom_mesh.storage.interface import VOTE_LOG_KEY
from tests.cli.test_upgraded_genesis import create_steering

MIGRATE = "migrate --device numpy"


@pytest.fixture(params=["lagging", "key_backup"])
def follower(request, create_stored_chain, run_loom):
    """The node has missed the last epochs of the old run, and follows the successor of the directory `creator`."""
    chain = create_stored_chain().append_epochs(1)
    shutil.copytree(chain.directory.path, "follower")
    if request.param == "key_backup":
        shutil.rmtree("follower/store")
    shutil.copytree(chain.append_epochs(2).directory.path, "creator")
    for index, member in enumerate(chain.genesis.members):
        write_json(Path(f"{index}.json"), member)
    assert run_loom(f"{MIGRATE} creator --config run.toml --members 0.json 1.json 2.json").exit_status == 0
    assert run_loom(f"{MIGRATE} follower --genesis creator/genesis.json").exit_status == 0
    return DataDirectory(Path("follower"))


def copy_weights(follower):
    shutil.rmtree(follower.store_path)
    shutil.copytree(DataDirectory(Path("creator")).store_path, follower.store_path)


@pytest.mark.slow
@pytest.mark.parametrize(("first_name", "second_name"), [("follower", "creator"), ("creator", "follower")])
def test_second_migration_keeps_the_weights_credit_and_settings(run_loom, follower, first_name, second_name):
    copy_weights(follower)
    expected = read_genesis(follower)
    assert (result := run_loom(f"{MIGRATE} {first_name} --members 0.json 1.json")).exit_status == 0, result.stderr
    actual = read_genesis(DataDirectory(Path(first_name)))
    for name in ("weights_root", "accounts", "state"):
        assert getattr(actual.predecessor, name) == getattr(expected.predecessor, name)
    assert actual.ancestor_run_ids[0] == expected.run_id  # Its tickets and exports stay valid.
    assert replace(actual.config, mesh=replace(actual.config.mesh, group_count=1)) == expected.config
    assert run_loom(f"{MIGRATE} {first_name} --members 0.json 1.json").exit_status == 0
    assert run_loom(f"{MIGRATE} {second_name} --genesis {first_name}/genesis.json").exit_status == 0
    assert read_genesis(DataDirectory(Path(second_name))) == actual


@pytest.mark.slow
@pytest.mark.parametrize("has_weights", [True, False])
def test_rehearsal_on_a_copy_of_an_unstarted_successor_has_another_run_id(run_loom, follower, has_weights):
    copy = DataDirectory(shutil.copytree("creator", Path("copy")))
    if not has_weights:
        with copy.open_store() as store:
            store.delete_snapshot(0)
    assert run_loom(f"{MIGRATE} copy --members 0.json 1.json 2.json").exit_status == 0
    assert read_genesis(copy).run_id != read_genesis(follower).run_id


def test_migration_keeps_known_peers_that_are_no_founders(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(1)
    founder, peer = chain.genesis.members[:2]
    known = KnownMesh(chain.genesis.seed, 1, chain.tip.state.block_hash, ((peer.identity.transport_key, peer.address),))
    chain.directory.known_mesh_path.write_bytes(msgspec.json.encode(_add_checksum(known)))
    write_json(Path("0.json"), founder)
    assert run_loom(MIGRATE, chain.directory.path, "--members", "0.json").exit_status == 0
    peers = list_bootstrap_peers(
        read_run_files(argparse.Namespace(ticket=None, genesis=None, run_id=None), chain.directory), []
    )
    assert [item.address for item in peers] == [peer.address]


def test_follower_without_the_weights_neither_migrates_nor_exports_older_ones(run_loom, follower):
    genesis, result = read_genesis(follower), run_loom(f"{MIGRATE} follower --members 0.json")
    assert result.exit_status == 2 and "lacks the weights" in result.stderr and read_genesis(follower) == genesis
    assert run_loom("export follower --device numpy --output-directory model").exit_status == 2


def test_export_and_credits_are_those_of_the_successor(run_loom, follower):
    copy_weights(follower)
    outputs = [
        (
            run_loom(f"export {source} --device numpy --output-directory {index}").stdout.split()[-1],
            run_loom(f"credits {source}").stdout,
        )
        for index, source in enumerate(["follower", f"creator --run-id {read_genesis(follower).run_id.hex()}"])
    ]
    assert outputs[0] == outputs[1]


@pytest.mark.parametrize("is_in_address_book", [False, True])
def test_address_that_a_founder_has_changed_survives_two_migrations(run_loom, create_stored_chain, is_in_address_book):
    chain, new_address = create_stored_chain().append_epochs(1), ("127.0.0.1", 9)
    directory, members = chain.directory, chain.genesis.members
    known = KnownMesh(
        chain.genesis.seed, 1, chain.tip.state.block_hash, ((members[0].identity.transport_key, new_address),)
    )
    if is_in_address_book:
        key = members[0].identity.transport_key
        record = AddressRecord(key[:KEY_PREFIX_BYTES], 1, PUBLIC, NodeAddresses(pack_address(new_address)))
        chain.archive.store.write_batch({"network": msgspec.msgpack.encode(NetworkState(records={key: record}))})
    else:
        directory.known_mesh_path.write_bytes(msgspec.json.encode(_add_checksum(known)))
    for index in range(2):
        write_json(Path(f"{index}.json"), members[index])
        assert run_loom(MIGRATE, directory.path, "--members", *Path().glob("?.json")).exit_status == 0
        peers = list_bootstrap_peers(
            read_run_files(argparse.Namespace(ticket=None, genesis=None, run_id=None), directory), []
        )
        assert [peer.address for peer in peers] == [members[0].address, new_address]


@pytest.mark.parametrize("has_stored_copy", [False, True])
def test_node_follows_after_the_data_of_the_old_run_is_gone(run_loom, create_stored_chain, has_stored_copy):
    Path("text.txt").write_text("value = 1\n" * 1000)
    assert run_loom("data prepare text.txt --output-directory shards").exit_status == 0
    chain = create_stored_chain(data=pin_data_config(DataConfig("shards", "shards"))).append_epochs(1)
    follower = DataDirectory(shutil.copytree(chain.directory.path, Path("follower")))
    write_json(Path("0.json"), chain.genesis.members[0])
    shutil.copytree("shards", "new")
    Path("run.toml").write_text(Path("run.toml").read_text() + '[data]\nsource = "shards"\nlocation = "new"')
    assert run_loom(f"{MIGRATE} --config run.toml", chain.directory.path, "--members", "0.json").exit_status == 0
    Path("shards").rename("copy")
    if has_stored_copy:
        store_data_locations(follower, ["copy"])
    result = run_loom(f"{MIGRATE} follower --genesis", chain.directory.genesis_path)
    assert (result.exit_status, "will download" in result.stdout) == (0, not has_stored_copy), result.stderr


def test_invitation_of_the_retired_run_starts_the_successor(run_loom, follower):
    files = read_run_files(argparse.Namespace(ticket=None, genesis=None, run_id=None), follower)
    run_id, key = files.genesis.predecessor.run_id, NodeKey(bytes(32))
    peers = PeerList(((key.transport_key, ("127.0.0.1", 9)),))
    line = InvitationLine(run_id, create_invitation(run_id, key, bytes(32), 9), key.public_key, 2, bytes(32), peers, "")
    redeemed = redeem_invitation(line, key, files)
    assert redeemed._replace(ticket=None) == files._replace(peers=PeerList(peers.entries + files.peers.entries))
    assert (redeemed.ticket.run_id, redeemed.ticket.trusted_epoch) == (files.genesis.run_id, 0)


def test_successor_has_the_address_of_a_founder_that_has_just_moved(run_loom, monkeypatch):
    monkeypatch.setattr("loom_mesh.cli.node._run_when_allowed", lambda *arguments: None)
    for command in (
        "keygen --advertise 127.0.0.1:8",
        "init run.toml default/member.json",
        "node --device numpy --genesis genesis.json --advertise 127.0.0.1:9",
        f"{MIGRATE} default --members default/member.json",
    ):
        assert run_loom(command).exit_status == 0
    assert read_genesis(DataDirectory(Path("default"))).members[0].address == ("127.0.0.1", 9)


@pytest.mark.skipif(sys.platform == "win32", reason="a symbolic link needs a privilege")
def test_successor_uses_the_disk_of_a_linked_store(run_loom, create_stored_chain):
    chain, disk_path = create_stored_chain().append_epochs(1), Path("large-disk").resolve()
    directory = DataDirectory(shutil.copytree(chain.directory.path, Path("ada")))
    disk_path.mkdir()
    directory.store_path.symlink_to(directory.store_path.rename(disk_path / "store"))
    write_json(Path("0.json"), chain.genesis.members[0])
    assert run_loom(f"{MIGRATE} ada --members 0.json").exit_status == 0
    assert directory.store_path.resolve().is_relative_to(disk_path)


@pytest.mark.skipif(sys.platform == "win32", reason="a symbolic link needs a privilege")
def test_successors_use_the_disk_that_is_mounted_on_the_store(run_loom, create_stored_chain, monkeypatch):
    chain = create_stored_chain().append_epochs(1)
    directory = DataDirectory(shutil.copytree(chain.directory.path, Path("ada")))
    monkeypatch.setattr(os.path, "ismount", lambda path: Path(path).name == "store")
    for index in range(2):
        write_json(Path(f"{index}.json"), chain.genesis.members[index])
        assert run_loom(f"{MIGRATE} ada --members", *Path().glob("?.json")).exit_status == 0
        assert directory.store_path.resolve().is_relative_to(directory.first_store_path.resolve())
    Path("ada").rename("elsewhere")  # A container has the directory at another path.
    assert run_loom("export elsewhere --device numpy --output-directory model").exit_status == 0


@pytest.fixture(params=["known_mesh", "vote_log", "ticket"])
def outdated_chain(request, run_loom, create_stored_chain):
    """Its store ends at epoch 2, and another file records epoch 40. `unaware` is a copy without that file."""
    chain, evidence = create_stored_chain().append_epochs(2), request.param
    shutil.copytree(chain.directory.path, "unaware")
    if evidence == "known_mesh":
        known = KnownMesh(chain.genesis.seed, 40, bytes(32), ())
        chain.directory.known_mesh_path.write_bytes(msgspec.json.encode(_add_checksum(known)))
    elif evidence == "vote_log":
        chain.archive.store.write_batch({VOTE_LOG_KEY: msgspec.msgpack.encode(VoteLog(41))})
    else:
        ticket = create_ticket(chain.genesis.run_id, chain.keys[0], chain.genesis.members[0].identity, 40, bytes(32))
        write_json(chain.directory.ticket_path, ticket)
    write_json(Path("0.json"), chain.genesis.members[0])
    return chain


@pytest.mark.parametrize("command", ["credits", "export --device numpy --output-directory model"])
def test_store_that_lacks_recorded_epochs_gives_no_answer(run_loom, outdated_chain, command):
    result = run_loom(command, outdated_chain.directory.path)
    assert result.exit_status == 2 and "was finalized" in result.stderr and not result.stdout


@pytest.mark.slow
def test_follower_refuses_to_drop_recorded_epochs(run_loom, outdated_chain):
    directory, command = outdated_chain.directory, f"{MIGRATE} --genesis unaware/genesis.json"
    assert run_loom(f"{MIGRATE} unaware --members 0.json").exit_status == 0
    result = run_loom(command, directory.path)
    assert result.exit_status == 2 and "epoch 40 was finalized" in result.stderr
    assert read_genesis(directory) == outdated_chain.genesis
    result = run_loom(command, directory.path, "--discard-later-epochs")
    assert result.exit_status == 0 and "epoch 40 was finalized" in result.stdout


def test_follower_refuses_to_drop_one_stored_epoch(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(1)
    shutil.copytree(chain.directory.path, "behind")
    write_json(Path("0.json"), chain.append_epochs(1).genesis.members[0])
    assert run_loom(f"{MIGRATE} behind --members 0.json").exit_status == 0
    result = run_loom(f"{MIGRATE} --genesis behind/genesis.json", chain.directory.path)
    assert result.exit_status == 2 and "epoch 2 was finalized" in result.stderr


def test_migration_refuses_a_store_that_lacks_recorded_epochs(run_loom, outdated_chain):
    chain = outdated_chain
    result = run_loom(MIGRATE, chain.directory.path, "--members", "0.json")
    assert result.exit_status == 2 and "epoch 40 was finalized" in result.stderr
    assert read_genesis(chain.directory) == chain.genesis
    result = run_loom(MIGRATE, chain.directory.path, "--members", "0.json", "--discard-later-epochs")
    assert result.exit_status == 0 and read_genesis(chain.directory).predecessor.epoch == 2


def test_tickets_of_a_replaced_successor_stay_valid(run_loom, create_stored_chain):
    chain, key = create_stored_chain().append_epochs(1), NodeKey(bytes(32))
    shutil.copytree(chain.directory.path, "behind")
    ahead = DataDirectory(shutil.copytree(chain.append_epochs(2).directory.path, Path("ahead")))
    for index in range(2):
        write_json(Path(f"{index}.json"), chain.genesis.members[index])
    assert run_loom(f"{MIGRATE} behind --members 0.json").exit_status == 0
    assert run_loom(f"{MIGRATE} ahead --genesis behind/genesis.json --discard-later-epochs").exit_status == 0
    replaced_run_id, identity = read_genesis(ahead).run_id, Identity(key.public_key, key.transport_key, "")
    ticket = create_ticket(replaced_run_id, chain.keys[0], identity, 0, replaced_run_id)
    for members in ("0.json", "0.json 1.json"):  # The second successor continues the first.
        assert run_loom(f"{MIGRATE} ahead --members {members}").exit_status == 0
        rules = ChainRules(genesis := read_genesis(ahead))
        assert replaced_run_id not in (genesis.run_id, *genesis.ancestor_run_ids)
        assert verify_admission(genesis, rules.scheme, rules.create_initial_state(), identity, ticket.admission, None)
        check_admission(RunFiles(genesis, replace(ticket, run_id=genesis.run_id), PeerList()), key)


def test_ticket_lists_absent_nodes_last_and_needs_a_present_one(stored_chain):
    genesis, state = stored_chain.genesis, stored_chain.tip.state
    peers = list_ticket_peers(genesis, replace(state, missed_heartbeats={0: 40, 1: 3}), None)
    assert [address for _, address in peers.entries] == [genesis.members[index].address for index in (2, 3, 1, 0)]
    with pytest.raises(ValueError, match="have stopped answering"):
        list_ticket_peers(genesis, replace(state, missed_heartbeats=dict.fromkeys(range(4), EVICTION_MISS_COUNT)), None)


def test_ticket_names_a_node_with_misses_whose_url_answers(stored_chain, monkeypatch):
    genesis, address = stored_chain.genesis, stored_chain.genesis.members[2].address
    network, public_key = NetworkStatus(public_addresses=(address,)), stored_chain.keys[2].public_key.hex()
    status = SimpleNamespace(public_key=public_key, network=network)
    monkeypatch.setattr("loom_mesh.cli.admit.fetch_json", lambda *arguments: status)
    state = replace(stored_chain.tip.state, missed_heartbeats=dict.fromkeys(range(4), EVICTION_MISS_COUNT))
    assert list_ticket_peers(genesis, state, "http://127.0.0.1:1").entries[0][1] == address


def create_run_and_successor(run_loom, monkeypatch):
    monkeypatch.setattr("loom_mesh.cli.node._run_when_allowed", lambda *arguments: None)
    for command in (
        "keygen --advertise 127.0.0.1:8",
        "init run.toml default/member.json",
        "node --device numpy --genesis genesis.json",
        f"{MIGRATE} default --members default/member.json",
    ):
        assert run_loom(command).exit_status == 0


@pytest.mark.skipif(sys.platform == "win32", reason="a symbolic link needs a privilege")
def test_successor_starts_after_its_linked_disk_is_replaced(run_loom, monkeypatch):
    monkeypatch.setattr(os.path, "ismount", lambda path: Path(path).name == "disk")
    (directory := DataDirectory(Path("default"))).path.mkdir()
    Path("disk").mkdir()
    directory.first_store_path.symlink_to(Path("disk").absolute())
    create_run_and_successor(run_loom, monkeypatch)
    shutil.rmtree("disk")
    assert "mount its disk" in run_loom("node --device numpy").stderr
    Path("disk").mkdir()
    assert run_loom("node --device numpy").exit_status == 0
    with directory.open_store() as store:
        assert store.read_record(VOTE_LOG_KEY) is None


@pytest.mark.skipif(sys.platform == "win32", reason="a symbolic link needs a privilege")
def test_copy_cannot_migrate_the_linked_store_of_a_running_node(run_loom, stored_chain):
    directory = DataDirectory(shutil.copytree(stored_chain.directory.path, Path("ada")))
    directory.store_path.symlink_to(directory.store_path.rename(Path("disk").absolute()))
    shutil.copytree("ada", "copy", symlinks=True)
    write_json(Path("0.json"), stored_chain.genesis.members[0])
    with directory.hold_lock():
        result = run_loom(f"{MIGRATE} copy --members 0.json")
    assert result.exit_status == 2 and "in use by another node" in result.stderr


def test_overwritten_genesis_is_no_migration(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(1)
    bind_store(chain.archive.store, chain.genesis)
    for name in ("creator", "follower"):
        shutil.copytree(chain.directory.path, name)
    write_json(Path("0.json"), chain.genesis.members[0])
    assert run_loom(f"{MIGRATE} creator --members 0.json").exit_status == 0
    shutil.copy("creator/genesis.json", "follower")
    result = run_loom(f"{MIGRATE} follower --genesis creator/genesis.json")
    name = f"genesis-{chain.run_id[:16]}.json"
    assert result.exit_status == 2 and name in result.stderr
    shutil.copy(Path("creator", name), "follower/genesis.json")
    assert "stored" in run_loom(f"{MIGRATE} follower --genesis creator/genesis.json").stdout
    assert "needs no migration" in run_loom(f"{MIGRATE} follower --genesis creator/genesis.json").stdout


@pytest.fixture
def mounted_successor(run_loom, monkeypatch):
    monkeypatch.setattr(os.path, "ismount", lambda path: Path(path).name == "store")
    create_run_and_successor(run_loom, monkeypatch)
    return DataDirectory(Path("default"))


@pytest.mark.skipif(sys.platform == "win32", reason="a symbolic link needs a privilege")
@pytest.mark.parametrize("command", ["node --device numpy", f"{MIGRATE} default"])
def test_restored_directory_finds_the_successor_store_on_its_surviving_disk(run_loom, mounted_successor, command):
    target = mounted_successor.store_path.resolve()
    mounted_successor.store_path.unlink()  # A backup has only the key and the JSON files.
    assert run_loom(command).exit_status == 0
    assert mounted_successor.store_path.resolve() == target


@pytest.mark.skipif(sys.platform == "win32", reason="a symbolic link needs a privilege")
def test_restored_directory_finds_a_store_beside_that_of_an_earlier_successor(run_loom, mounted_successor):
    earlier_path = mounted_successor.store_path
    Path("disk").mkdir()
    moved_path = earlier_path.resolve().rename(Path("disk/moved").absolute())
    earlier_path.unlink()
    earlier_path.symlink_to(moved_path)
    assert run_loom("keygen --data-directory other --advertise 127.0.0.1:9").exit_status == 0
    assert run_loom(f"{MIGRATE} default --members default/member.json other/member.json").exit_status == 0
    target = mounted_successor.store_path.resolve()
    assert target.parent == moved_path.parent and target != moved_path
    mounted_successor.store_path.unlink()  # The user restores only the link that they had made.
    mounted_successor.restore_store_links()
    assert mounted_successor.store_path.resolve() == target


@pytest.mark.skipif(sys.platform == "win32", reason="a symbolic link needs a privilege")
def test_successor_does_not_start_before_its_disk_is_mounted(run_loom, mounted_successor, monkeypatch):
    shutil.rmtree("default/store")
    mounted_successor.first_store_path.mkdir()
    monkeypatch.setattr(os.path, "ismount", lambda path: False)
    result = run_loom("node --device numpy")
    assert result.exit_status == 2 and "mount its disk" in result.stderr


@pytest.mark.skipif(sys.platform == "win32", reason="symbolic links stand in for junctions")
def test_successor_follows_a_store_that_is_a_junction(run_loom, monkeypatch):
    """Windows reports a junction as a directory with a reparse tag, and lets any user create one."""

    def read_link_status(path):
        status = os.lstat(path)
        return SimpleNamespace(st_mode=stat.S_IFDIR, st_reparse_tag=0xA0000003) if os.path.islink(path) else status

    monkeypatch.setattr(Path, "lstat", read_link_status)
    monkeypatch.setattr(Path, "symlink_to", Mock(side_effect=OSError("A required privilege is not held")))
    monkeypatch.setattr("loom_mesh.filesystem.directories.sys", SimpleNamespace(platform="win32"))
    monkeypatch.setitem(sys.modules, "_winapi", SimpleNamespace(CreateJunction=os.symlink))
    (directory := DataDirectory(Path("default"))).path.mkdir()
    (first_target := Path("disk/store").resolve()).mkdir(parents=True)
    os.symlink(first_target, directory.first_store_path)
    assert not directory.first_store_path.is_symlink()
    create_run_and_successor(run_loom, monkeypatch)
    target = directory.store_path.resolve()
    assert target.parent == first_target.parent and target != first_target
    shutil.copytree("default", "copy", symlinks=True)
    with directory.hold_lock():
        assert "in use by another node" in run_loom(f"{MIGRATE} copy").stderr
    shutil.rmtree(target)
    assert run_loom("node --device numpy").exit_status == 0 and target.is_dir()


def test_founder_of_a_started_successor_follows_one_that_replaces_it(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(1)
    founder = DataDirectory(shutil.copytree(chain.directory.path, Path("founder")))
    write_json(Path("0.json"), chain.append_epochs(1).genesis.members[0])
    for path in (founder.path, chain.directory.path):
        assert run_loom(MIGRATE, path, "--members", "0.json").exit_status == 0
    with founder.open_store() as store:
        store.write_batch({"latest_epoch": msgspec.msgpack.encode(3)})
    result = run_loom(f"{MIGRATE} founder --genesis", chain.directory.genesis_path)
    assert result.exit_status == 2 and "finalized 3 epochs" in result.stderr and "--discard-later" in result.stderr
    assert (
        run_loom(f"{MIGRATE} founder --discard-later-epochs --genesis", chain.directory.genesis_path).exit_status == 0
    )
    assert read_genesis(founder) == read_genesis(chain.directory)


@pytest.mark.parametrize("has_all_founders", [False, True])
def test_few_founders_do_not_inherit_a_pending_upgrade(run_loom, create_stored_chain, has_all_founders):
    chain = create_stored_chain()
    chain.append_epoch(body=(create_steering(chain, Upgrade(99, "9.1")),))
    paths = [Path(f"{index}.json") for index in range(4 if has_all_founders else 1)]
    for path, member in zip(paths, chain.genesis.members, strict=False):
        write_json(path, member)
    result = run_loom(MIGRATE, chain.directory.path, "--members", *paths)
    assert len(read_genesis(chain.directory).inherited_state.pending_steering) == has_all_founders
    for text in (result.stdout, run_loom("steer show", chain.directory.path).stdout):
        assert ("Withdrawn change 1" in text) != has_all_founders


def test_configured_minimum_task_duration_takes_effect(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(1)
    config = Path("run.toml").read_text().replace("local_step_count = 2\nsequences_per_step = 2\n", "")
    Path("run.toml").write_text(config + "min_task_seconds = 5\n")
    assert run_loom(f"{MIGRATE} --config run.toml", chain.directory.path).exit_status == 0
    assert read_genesis(chain.directory).config.mesh.min_task_seconds == 5


def test_configured_settings_are_tuned_for_all_members_although_few_are_founders(run_loom, create_stored_chain):
    config = (
        Path("run.toml").read_text().replace("payload_bytes = 2000\n", "").replace("group_count = 1", "group_count = 8")
    )
    chain, configs = create_stored_chain(expected_node_count=500).append_epochs(1), []
    write_json(Path("0.json"), chain.genesis.members[0])
    for name, extra_setting in (("implicit", ""), ("explicit", "expected_node_count = 500\n")):
        Path("run.toml").write_text(config + extra_setting)
        directory = DataDirectory(shutil.copytree(chain.directory.path, Path(name)))
        assert (result := run_loom(f"{MIGRATE} {name} --config run.toml --members 0.json")).exit_status == 0, (
            result.stderr
        )
        configs.append(read_genesis(directory).config)
    assert configs[0] == configs[1]
