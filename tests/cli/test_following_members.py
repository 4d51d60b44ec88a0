"""Members follow a successor while the old run goes on, or after it has lost its quorum."""

import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.records import ChangeTraining, RemoveKey, Steering, hash_public_key
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.cli.files import write_json
from loom_mesh.migration.live import inherit_current_run
from loom_mesh.migration.successor import derive_successor, preserves_later_state
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.known_mesh import KnownMesh, _add_checksum

MIGRATE = "migrate --device numpy"


def append_empty_epoch(chain, change=None, has_receipts=False):
    body = tuple(map(chain.create_receipt, chain.tip.state.credit_periods)) if has_receipts else ()
    if change:
        steering = Steering(chain.tip.state.steering_count + 1, 0, change)
        signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
        body += (replace(steering, signatures=((0, signature),)),)
    chain.append_epoch(contributors=[()], body=body)


@pytest.fixture
def paused_chain(create_stored_chain, run_loom):
    """The directory `founder` has created a successor of its latest epoch."""
    chain = create_stored_chain(audit_fraction=0.0).append_epochs(2)
    append_empty_epoch(chain, ChangeTraining(is_paused=True))
    shutil.copytree(chain.directory.path, "founder")
    write_json(Path("0.json"), chain.genesis.members[0])
    assert run_loom(f"{MIGRATE} founder --members 0.json").exit_status == 0
    return chain


def follow_founder(run_loom, chain):
    return run_loom(f"{MIGRATE} --genesis founder/genesis.json", chain.directory.path)


def test_member_follows_after_later_empty_blocks(run_loom, paused_chain):
    for _ in range(3):
        append_empty_epoch(paused_chain)
    result = follow_founder(run_loom, paused_chain)
    assert result.exit_status == 0 and "Epochs 4 to 6 stay in the old run only" in result.stdout, result.stderr


@pytest.mark.parametrize("content", ["update", "steering", "ban"])
def test_member_refuses_to_drop_a_later_block_with_content(run_loom, paused_chain, content):
    if content == "update":
        paused_chain.append_epoch()  # Its task was assigned before the pause.
    else:
        ban = RemoveKey(hash_public_key(paused_chain.keys[3].public_key))
        append_empty_epoch(paused_chain, ban if content == "ban" else ChangeTraining(learning_rate_scale=0.5))
    result = follow_founder(run_loom, paused_chain)
    assert result.exit_status == 2 and "epoch 4 was finalized" in result.stderr


@pytest.mark.parametrize("is_banned", [False, True])
def test_later_credit_is_preserved_only_up_to_the_provable_tasks(create_stored_chain, is_banned):
    chain = create_stored_chain().append_epochs(2)
    inheritance = inherit_current_run(chain.genesis, chain.tip.state)
    successor, (first, *others) = derive_successor(inheritance, inheritance.members), inheritance.predecessor.accounts

    def is_preserved(added_credit):
        account = replace(first, credit=first.credit + added_credit, is_banned=is_banned)
        return preserves_later_state(successor, replace(inheritance.predecessor, accounts=(account, *others)))

    assert [is_preserved(credit) for credit in range(4)] == [not is_banned] * 3 + [False]


def test_member_that_missed_a_migration_refuses_to_drop_its_later_epochs(run_loom, paused_chain):
    write_json(Path("1.json"), paused_chain.genesis.members[1])
    assert run_loom(f"{MIGRATE} founder --members 0.json 1.json").exit_status == 0
    assert len(read_genesis(DataDirectory(Path("founder"))).ancestor_run_ids) == 2
    result = follow_founder(run_loom, paused_chain.append_epochs(1))
    assert result.exit_status == 2 and "epoch 4 was finalized" in result.stderr


def test_default_founders_are_the_registry_at_its_latest_known_addresses(run_loom, create_stored_chain):
    chain, address = create_stored_chain().append_epochs(1), ("127.0.0.1", 9)
    members = chain.genesis.members
    known = KnownMesh(chain.genesis.seed, 1, bytes(32), ((members[1].identity.transport_key, address),))
    chain.directory.known_mesh_path.write_bytes(msgspec.json.encode(_add_checksum(known)))
    assert (result := run_loom(f"{MIGRATE} --config run.toml", chain.directory.path)).exit_status == 0, result.stderr
    expected = [(member.identity, address if member is members[1] else member.address) for member in members]
    assert [(member.identity, member.address) for member in read_genesis(chain.directory).members] == expected


def test_url_of_a_node_gives_the_genesis_of_the_named_run(run_loom, paused_chain, create_stored_chain, start_api):
    served = create_stored_chain()
    served.archive.rules.genesis = genesis = read_genesis(DataDirectory(Path("founder")))
    shutil.copytree(paused_chain.directory.path, "default")
    command = f"{MIGRATE} --genesis {start_api(served)}"
    assert "needs --run-id" in run_loom(command).stderr
    assert "expected run_id" in run_loom(f"{command} --run-id {paused_chain.run_id}").stderr
    assert (result := run_loom(f"{command} --run-id {genesis.run_id.hex()}")).exit_status == 0, result.stderr
    assert read_genesis(DataDirectory(Path("default"))) == genesis
