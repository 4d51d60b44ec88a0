from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from pyblst import BlstP2Element

from loom_mesh.audit.light_client import LightClient, VerifiedEpoch
from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.joins import build_join_message
from loom_mesh.chain.light_client import CertifiedBlock, can_skip_to_block
from loom_mesh.chain.records import Aggregate, Certificate, Identity, Kind, Topic, hash_block
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.cli.main import main
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.crypto.signatures import BLS, GROUP_ORDER
from loom_mesh.errors import ChainError


@pytest.fixture
def chain(create_stored_chain):
    return create_stored_chain(snapshot_interval_epochs=1).append_epochs(7)


def test_client_skips_to_the_latest_epoch_and_proves_every_earlier_one(chain, monkeypatch):
    monkeypatch.setattr(chain.archive, "read_entry", Mock(wraps=chain.archive.read_entry))
    client = LightClient(chain.archive)
    assert client.read_state(7) == chain.tip.state and chain.archive.read_entry.call_count == 1
    assert [client.read_state(epoch) for epoch in range(8)] == [tip.state for tip in chain.tips]


def test_certified_fork_before_the_trusted_checkpoint_is_refused(chain, create_stored_chain):
    fork = create_stored_chain(snapshot_interval_epochs=1).append_epochs(2)
    fork.append_epoch(weights_root=bytes(32))
    chain.archive.write_values({"entry/3": fork.archive.read_entry(3)})
    chain.archive.trusted_checkpoint = 7, chain.tip.state.block_hash
    with pytest.raises(ChainError, match="epoch 3: the source has hash"):
        LightClient(chain.archive).read_epoch(3)


def forge_block(chain, signing_keys, new_public_keys, trusted_ids):
    """Return a state that registers `trusted_ids` and the new keys, and a block that claims all their signatures."""
    accounts = [chain.tip.state.accounts[node_id] for node_id in trusted_ids]
    for key, public_key in zip(signing_keys, new_public_keys, strict=False):
        identity = Identity(public_key, key.transport_key, "")
        proof = key.sign_message(build_join_message(chain.genesis.run_id, identity))
        accounts.append(replace(chain.tip.state.accounts[0], identity=identity, possession_proof=proof))
    parent = replace(chain.tips[6].state, accounts=tuple(accounts), registry=tuple(range(len(accounts))))
    block, topic = replace(chain.archive.read_entry(7).block, state_root=parent.state_root), Topic(Kind.COMMIT, 7)
    message = build_vote_message(chain.genesis.run_id, topic, hash_block(block))
    signature = BLS.combine_signatures([key.sign_message(message) for key in signing_keys])
    certificate = Certificate(topic, hash_block(block), Aggregate(encode_mask(2 ** len(accounts) - 1), signature))
    assert chain.archive.rules.create_verifier(parent).verify_certificate(certificate, parent.registry, len(accounts))
    return parent, CertifiedBlock(block, certificate)


@pytest.mark.parametrize("trusted_count", [1, 2, 3])
def test_skip_needs_over_half_of_the_trusted_registry(chain, trusted_count):
    new_keys = [NodeKey(bytes([index]) * 32) for index in range(3)]
    keys = new_keys + chain.keys[:trusted_count]
    forged = forge_block(chain, keys, [key.public_key for key in new_keys], range(trusted_count))
    assert can_skip_to_block(chain.archive.rules, chain.tips[0].state, *forged) == (trusted_count == 3)


def test_key_that_cancels_the_trusted_keys_cannot_forge_their_signatures(chain):
    key = NodeKey(bytes(32))
    point = BlstP2Element.uncompress(key.public_key)
    for trusted_key in chain.keys:
        point += BlstP2Element.uncompress(trusted_key.public_key).scalar_mul(GROUP_ORDER - 1)
    forged = forge_block(chain, [key], [bytes(point.compress())], range(4))
    assert not can_skip_to_block(chain.archive.rules, chain.tips[0].state, *forged)


@pytest.mark.parametrize("replacement_epochs", [(5,), (5, 3000), (3000, 3001, 9000)])
def test_reads_grow_with_the_replacements_of_the_registry_and_not_with_the_chain(chain, replacement_epochs):
    """The client must follow the entry of each of `replacement_epochs`, and can skip between them."""
    client, read_epochs, last_epoch = LightClient(chain.archive), [], 2**14

    def advance_to(epoch):
        read_epochs.append(epoch)
        client._advance_state(VerifiedEpoch(None, replace(chain.tip.state, epoch=epoch)))

    def try_skip(epoch):
        if any(client.verified_epoch < item <= epoch for item in replacement_epochs):
            read_epochs.append(epoch)
            return False
        advance_to(epoch)
        return True

    client._source, client._follow_entry, client._try_skip = Mock(read_entry=int), advance_to, try_skip
    assert client.read_state(last_epoch).epoch == last_epoch
    assert set(replacement_epochs) <= set(read_epochs)
    assert len(read_epochs) <= 2 * last_epoch.bit_length() * len(replacement_epochs)


def test_bisection_reads_each_state_once_and_only_stored_old_ones(create_stored_chain, monkeypatch):
    chain = create_stored_chain(snapshot_interval_epochs=1).append_epochs(27)
    monkeypatch.setattr(chain.archive, "read_parent_state", read_state := Mock(wraps=chain.archive.read_parent_state))

    def can_skip(rules, trusted, parent, target):
        return parent.epoch - trusted.epoch <= 8 and can_skip_to_block(rules, trusted, parent, target)

    monkeypatch.setattr("loom_mesh.audit.light_client.can_skip_to_block", can_skip)
    assert LightClient(chain.archive).read_state(27) == chain.tip.state
    assert sorted(call.args[0].epoch - 1 for call in read_state.call_args_list) == [8, 16, 24, 26]


def test_slow_verification_logs_its_progress(chain, monkeypatch, caplog):
    LightClient(chain.archive).read_state(2)
    assert not caplog.messages
    monkeypatch.setattr("loom_mesh.stored_runs.progress.LOG_INTERVAL_SECONDS", 0)
    LightClient(chain.archive).read_state(2)
    assert "up to epoch 1 of 2" in caplog.text and "--trusted-checkpoint" in caplog.text


def test_slow_verify_command_logs_both_passes_without_a_terminal(chain, monkeypatch, caplog):
    monkeypatch.setattr("loom_mesh.stored_runs.progress.LOG_INTERVAL_SECONDS", 0)
    assert main(["verify", "--device", "numpy", "--workers", "1", str(chain.directory.path)]) == 0
    assert "deltas up to epoch 3 of 7" in caplog.text and "replayed up to epoch 3 of 7" in caplog.text
