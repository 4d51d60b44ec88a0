"""Continues the runs that releases 0.2.0 to 0.4.0 have stored. `released_runs/record.py` describes most of them."""

import argparse
import contextlib
import csv
import json
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.admission import verify_admission
from loom_mesh.chain.open_credit import iterate_owned_tasks
from loom_mesh.chain.records import ChangeTraining, Identity, hash_public_key
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.invitation_line import parse_line
from loom_mesh.cli.migration.upgrade import complete_upgrade
from loom_mesh.cli.sources import open_stored_run
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.membership.proofs import iterate_late_proofs
from loom_mesh.migration.genesis_4 import count_trained_epochs
from loom_mesh.migration.sources import create_inheritance_source
from loom_mesh.migration.successor import derive_successor
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.membership_store import read_membership_log
from loom_mesh.storage.archive import Archive
from loom_mesh.stored_runs.interface import ReplayOptions

MIGRATE = "migrate --device numpy"
TIMEOUT_SECONDS = 400
REGISTRIES = {
    "protocol_1": ["node0", "node1", "node2", "node5"],
    "protocol_2": ["node0", "node1", "node2", "node3", "node6"],
    "protocol_3": ["node0", "node1", "node2", "node3", "node6"],
    "upgraded": ["node0", "node1", "node2", "node3", "node4"],
    "successor": ["node0", "node1", "node2", "node3"],
}
ALL_RUNS = pytest.mark.parametrize("run_name", REGISTRIES, indirect=True)


@pytest.fixture(autouse=True)
def run_name(request, run_loom):
    name = getattr(request, "param", "protocol_2")
    shutil.copytree(Path(__file__).parent / "released_runs" / name, ".", dirs_exist_ok=True)
    for path in Path().rglob("*.key"):
        path.chmod(0o600)  # Git does not store this mode.
    return name


@pytest.fixture
def read_output(run_loom):
    def run_command(command):
        result = run_loom(command)
        assert result.exit_status == 0, result.stderr
        return result.stdout

    return run_command


def get_directory(name):
    return DataDirectory(Path(name))


def parse_accounts(text):
    return {row["key_hash"]: (int(row["credit"]), row["is_banned"]) for row in csv.DictReader(text.splitlines())}


def read_key_hash(name):
    return hash_public_key(NodeKey(read_key_file(get_directory(name).key_path)).public_key)


@ALL_RUNS
def test_successor_has_the_registry_weights_credit_and_bans_of_the_release(read_output, run_name):
    read_output(f"{MIGRATE} node0")
    genesis = read_genesis(get_directory("node0"))
    assert [member.identity.name for member in genesis.members] == REGISTRIES[run_name]
    run_option = f"--run-id {genesis.run_id.hex()}"
    assert parse_accounts(read_output(f"credits node0 {run_option}")) == parse_accounts(Path("credits.csv").read_text())
    read_output(f"export node0 --device numpy --output-directory model {run_option}")
    assert Path("model/model.safetensors").read_bytes() == Path("export/model.safetensors").read_bytes()
    assert "needs no migration" in read_output("migrate node0")
    read_output("verify node0 --device numpy --model export")


@pytest.mark.slow
@ALL_RUNS
def test_successor_has_the_optimizer_state_and_the_keys(read_output):
    with open_stored_run(get_directory("node0")) as reader:
        tip = reader.archive.read_latest_tip(reader.bind_learner(ReplayOptions(device="numpy"))())
    read_output(f"{MIGRATE} node0")
    with open_stored_run(get_directory("node0")) as reader:
        first_tip = reader.archive.read_snapshot(create_learner(reader.genesis.config, device="numpy"), 0)
    np.testing.assert_equal(dict(first_tip.checkpoint.tensors), dict(tip.checkpoint.tensors))
    assert first_tip.state.authority.admission_key == NodeKey(read_key_file(Path("admission.key"))).public_key
    assert first_tip.state.assignments[0].first_sequence_index == tip.state.assignments[0].first_sequence_index


@pytest.mark.parametrize("run_name", ["ended_by_upgrade"], indirect=True)
def test_nodes_that_release_0_4_0_has_handed_over_derive_one_successor(read_output):
    arguments = argparse.Namespace(training_data=None, device="numpy", threads=None, peer=[])
    for directory in map(get_directory, ("node0", "node1")):
        complete_upgrade(directory, NodeKey(read_key_file(directory.key_path)), arguments)
    genesis = read_genesis(get_directory("node0"))
    assert genesis == read_genesis(get_directory("node1")) and not genesis.inherited_state.is_finished
    assert [member.identity.name for member in genesis.members] == ["node0", "node1", "node2", "node3"]
    run_option = f"--run-id {genesis.run_id.hex()}"
    state, accounts = ChainRules(genesis).create_initial_state(), {}
    for key_hash, (credit, is_banned) in parse_accounts(read_output(f"credits node1 {run_option}")).items():
        # An upgrade ignores the proofs that followed the end, so their owners prove those tasks again.
        open_count = sum(len(epochs) for _, epochs in iterate_owned_tasks(state, bytes.fromhex(key_hash)))
        accounts[key_hash] = credit + open_count * (is_banned == "false"), is_banned
    assert accounts == parse_accounts(Path("credits.csv").read_text())
    read_output(f"export node1 --device numpy --output-directory model {run_option}")
    assert Path("model/model.safetensors").read_bytes() == Path("export/model.safetensors").read_bytes()


def test_successor_has_the_steered_settings_and_the_schedule(read_output):
    read_output(f"{MIGRATE} node0 --members node0/member.json")
    genesis = read_genesis(get_directory("node0"))
    state = ChainRules(genesis).create_initial_state()
    assert (state.controls.learning_rate_scale, state.steering_count, state.trained_epoch_count) == (0.5, 4, 253)
    assert [(item.epoch, item.change) for item in state.pending_steering] == [(100_000 - 253, ChangeTraining(6))]
    assert (genesis.plan.node_count, genesis.config.mesh.group_count) == (6, 4)  # The other members will follow.


@ALL_RUNS
@pytest.mark.parametrize("command", ["node", "doctor"])
def test_node_names_the_command_that_continues_the_run(run_loom, command):
    result = run_loom(f"{command} --data-directory node0")
    assert result.exit_status and "--genesis URL --run-id ID" in " ".join((result.stderr + result.stdout).split())


def test_unused_invitation_stays_valid_until_its_expiry_through_two_migrations(read_output):
    def is_admitted(name, epoch=0):
        line, rules = parse_line(f"{name}-invitation.txt"), ChainRules(read_genesis(get_directory("node0")))
        proof, state = line.invitation.sign_identity(line.run_id, identity), rules.create_initial_state()
        admission = line.invitation.admission
        return verify_admission(rules.genesis, rules.scheme, replace(state, epoch=epoch), identity, admission, proof)

    identity = Identity((key := NodeKey(bytes(32))).public_key, key.transport_key, "")
    last_epoch = parse_line("unused-invitation.txt").invitation.expiry_epoch - 253
    for members in ("node0/member.json", "node0/member.json node1/member.json"):
        read_output(f"{MIGRATE} node0 --members {members}")
        assert [is_admitted(name) for name in ("unused", "used", "revoked")] == [True, False, False]
        assert is_admitted("unused", last_epoch) and not is_admitted("unused", last_epoch + 1)
    shutil.copy("node0/genesis.json", "genesis.json")
    read_output("steer revoke unused-invitation.txt --source node0")


@pytest.mark.parametrize(
    "option", ["--invitation unused-invitation.txt", "--ticket node7/member.ticket.json", "--genesis genesis.json"]
)
def test_first_start_with_a_file_of_the_old_run_asks_for_the_successor(run_loom, option):
    result = run_loom(f"node --data-directory node7 {option}")
    assert result.exit_status == 2 and "earlier release" in result.stderr and "its successor" in result.stderr


def test_member_with_later_epochs_refuses_the_successor_of_one_that_stopped_earlier(run_loom, read_output):
    read_output(f"{MIGRATE} node4")
    result = run_loom(f"{MIGRATE} node0 --genesis node4/genesis.json")
    assert result.exit_status == 2 and "epoch 253 was finalized" in result.stderr


@pytest.mark.parametrize("run_name", ["successor"], indirect=True)
def test_member_that_missed_a_migration_of_the_release_follows(read_output):
    read_output(f"{MIGRATE} node0")
    assert "Warning" not in read_output(f"{MIGRATE} node4 --genesis node0/genesis.json")
    assert read_genesis(get_directory("node4")) == read_genesis(get_directory("node0"))


@pytest.mark.parametrize("run_name", ["protocol_1"], indirect=True)
@pytest.mark.parametrize(("final_epoch", "last_task_epoch"), [(0, 104), (101, 101), (1, 101), (90, 90), (0, 85)])
def test_blocks_after_the_last_task_are_no_trained_epochs(final_epoch, last_task_epoch):
    """A `final_epoch` of 1 stops a run at once. With 0, the run is paused."""

    def end_training(assignment):
        controls = replace(assignment.controls, final_epoch=final_epoch, is_paused=not final_epoch)
        return replace(assignment, controls=controls) if assignment.epoch > last_task_epoch else assignment

    def read_state(epoch):
        state = reader.read_state(epoch)
        recent = tuple(replace(item, assignment=end_training(item.assignment)) for item in state.recent)
        return replace(state, recent=recent, assignments=tuple(map(end_training, state.assignments)))

    with open_stored_run(get_directory("node0")) as reader:
        assert count_trained_epochs(read_state(104), read_state) == last_task_epoch


@pytest.mark.parametrize("run_name", ["protocol_1"], indirect=True)
def test_task_of_protocol_1_is_provable_once_its_group_has_a_receipt():
    """At epoch 92, the receipt for epoch 90 omits node5, and the later periods have none."""
    key = NodeKey(read_key_file(get_directory("node5").key_path))
    with open_stored_run(get_directory("node5")) as reader:
        inheritance = create_inheritance_source(reader).derive_inheritance(92)
        rules = ChainRules(derive_successor(inheritance, inheritance.members))
        results = {reader.header.run_id: read_membership_log(Archive(rules, reader.source)).results}
    state = rules.create_initial_state()
    credited, proofs = rules.apply_late_proofs(state, iterate_late_proofs(state, key.public_key, results))
    assert [proof.epoch for proof in proofs] == [90] and sum(credited.credits) == sum(state.credits) + 1


class Nodes:
    """Real processes on the ports that the stored run fixes. It reserves them, since another test may use them."""

    def __init__(self, cleanup):
        self._cleanup, self._processes = cleanup, []
        members = [json.loads(path.read_bytes()) for path in Path().glob("node*/member.json")]
        members += json.loads(Path("genesis.json").read_bytes())["members"]
        addresses = sorted({tuple(member["address"]) for member in members if member["address"]})
        self._sockets = {address: self._reserve_address(address) for address in addresses}

    def _reserve_address(self, address):
        def try_bind():
            with contextlib.suppress(OSError):
                udp_socket.bind(address)
                return True

        udp_socket = self._cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.wait_until(try_bind)
        return udp_socket

    def wait_until(self, predicate):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (result := predicate()):
            assert time.monotonic() < deadline and all(process.poll() is None for process in self._processes)
            time.sleep(0.5)
        return result

    def start_node(self, name, options=""):
        """Return the URL of its API."""
        path = Path(name, "member.json")
        host, port = (path.exists() and json.loads(path.read_bytes())["address"]) or ("127.0.0.1", 0)
        if port:
            self._sockets[host, port].close()
        command = f"node --api {host}:0 --device numpy --threads 1 --listen {host}:{port} --data-directory {name}"
        process = subprocess.Popen([sys.executable, "-m", "loom_mesh", *command.split(), *options.split()])
        self._processes.append(self._cleanup.enter_context(process))
        self._cleanup.callback(process.kill)
        return self.wait_until(get_directory(name).read_runtime_info).api_url


@pytest.fixture
def nodes(run_name):
    with contextlib.ExitStack() as cleanup:
        yield Nodes(cleanup)


def read_latest_state(name):
    with open_stored_run(get_directory(name)) as reader:
        return reader.read_state(reader.read_latest_epoch())


def count_inherited_tasks(state, genesis, name):
    owned = iterate_owned_tasks(state, read_key_hash(name))
    return sum(len(epochs) for tasks, epochs in owned if genesis.predecessor.run_id.startswith(tasks.run_prefix))


@pytest.mark.slow
def test_members_and_newcomers_follow_one_founder_and_prove_their_open_tasks(run_loom, read_output, nodes):
    read_output(f"{MIGRATE} node0 --members node0/member.json")
    read_output("keygen --reuse-key --first-start --data-directory node0")  # The stored directory is a copy.
    genesis, url = read_genesis(get_directory("node0")), nodes.start_node("node0")
    assert "needs --run-id" in run_loom(f"{MIGRATE} node4 --genesis {url}").stderr
    assert "expected run_id" in run_loom(f"{MIGRATE} node4 --genesis {url} --run-id {'0' * 64}").stderr
    read_output(f"{MIGRATE} node4 " + (options := f"--genesis {url} --run-id {genesis.run_id.hex()}"))
    nodes.start_node("node4")
    nodes.start_node("node7", f"--ticket node7/member.ticket.json {options}")
    nodes.start_node("invited", f"--invitation unused-invitation.txt {options}")
    initial_state = ChainRules(genesis).create_initial_state()
    open_counts = {name: count_inherited_tasks(initial_state, genesis, name) for name in ("node0", "node1", "node4")}
    assert open_counts == {"node0": 2, "node1": 2, "node4": 18}
    proved_counts = {"node0": 2, "node1": 0, "node4": 4}  # node4 was killed after its task of epoch 218.

    def has_settled():
        state = read_latest_state("node0")
        counts = {name: count - count_inherited_tasks(state, genesis, name) for name, count in open_counts.items()}
        return len(state.registry) == 4 and counts == proved_counts

    nodes.wait_until(has_settled)
    accounts = parse_accounts(read_output("credits node0"))
    min_gains = {read_key_hash(name).hex(): proved_counts[name] for name in ("node0", "node4")}
    for key, (credit, is_banned) in parse_accounts(Path("credits.csv").read_text()).items():
        assert accounts[key][1] == is_banned
        assert accounts[key][0] >= credit + min_gains[key] if key in min_gains else accounts[key][0] == credit
    read_output("verify --device numpy --workers 1 --last-epoch 4 node0")


@pytest.mark.slow
@pytest.mark.parametrize("run_name", ["protocol_1"], indirect=True)
def test_registry_of_release_0_2_0_trains_on_with_its_credit_and_bans(read_output, nodes, run_name):
    names = REGISTRIES[run_name]
    for name in names:
        assert "--first-start" in read_output(f"{MIGRATE} {name}" + " --genesis node0/genesis.json" * (name != "node0"))
        read_output(f"keygen --reuse-key --first-start --data-directory {name}")
        nodes.start_node(name)
    genesis, released = read_genesis(get_directory("node0")), parse_accounts(Path("credits.csv").read_text())
    active_keys = [read_key_hash(name).hex() for name in names]

    def has_new_credit():
        accounts = parse_accounts(read_output("credits node0"))
        # The updates of protocol 1 whose receipts were outstanding are fewer than three eras of 8 epochs.
        return all(accounts[key][0] > released[key][0] + 24 for key in active_keys)

    nodes.wait_until(has_new_credit)
    accounts = parse_accounts(read_output("credits node0"))
    for key, (credit, is_banned) in released.items():
        assert accounts[key][1] == is_banned and (key in active_keys or accounts[key][0] == credit)
    read_output("verify --device numpy --workers 1 node5")
    read_output(f"verify --device numpy --model export node0 --run-id {genesis.predecessor.run_id.hex()}")


@pytest.mark.parametrize("run_name", ["protocol_2", "protocol_3"], indirect=True)
@pytest.mark.parametrize("is_rotated", [False, True])
def test_successor_inherits_the_retired_admission_key_of_the_genesis(run_name, monkeypatch, is_rotated):
    with open_stored_run(get_directory("node0")) as reader:
        state, first_key = reader.verify_state(1), reader.genesis.admission_key
        key = reader.genesis.members[0].identity.public_key if is_rotated else first_key
        state = replace(state, authority=replace(state.authority, admission_key=key))
        monkeypatch.setattr(reader, "verify_state", lambda _: state)
        authority = create_inheritance_source(reader).derive_inheritance(1).state.authority
    assert (authority.admission_key, authority.retired_keys) == (key, (first_key,) * is_rotated)
