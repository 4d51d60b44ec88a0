"""Verifies a recent block without the blocks before it. Unregistered nodes and outside clients share these rules."""

from loom_mesh.chain.bitmaps import decode_mask, select_members
from loom_mesh.chain.joins import verify_possession
from loom_mesh.chain.records import Block, Certificate, Kind, Record, Topic, hash_block
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import ChainState, decode_state
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import ChainRules
from loom_mesh.errors import ChainError


class CertifiedBlock(Record, frozen=True):
    block: Block
    certificate: Certificate


def decode_parent_state(block: Block, data: bytes) -> ChainState:
    """Return the state before `block`. Raises ChainError unless `data` matches `block.state_root`."""
    try:
        state = decode_state(data)
    except ValueError as error:
        raise ChainError(block.epoch, f"the state before this block is malformed: {error}") from None
    expected = block.epoch, block.parent_hash, block.state_root
    if (state.epoch + 1, state.block_hash, state.state_root) != expected or data != state.encode_fields():
        raise ChainError(block.epoch, f"the state before this block does not match {block.state_root.hex()}")
    return state


def can_skip_to_block(rules: ChainRules, trusted: ChainState, parent: ChainState, target: CertifiedBlock) -> bool:
    """Return whether a quorum of `parent.registry` and over half of `trusted.registry` committed the block.

    One of those signers is honest as long as at most half of the trusted keys are hostile or have leaked.
    """
    block, certificate = target.block, target.certificate
    topic, quorum = Topic(Kind.COMMIT, block.epoch, certificate.topic.index), compute_quorum(len(parent.registry))
    if (certificate.topic, certificate.digest) != (topic, hash_block(block)):
        return False
    if not all(0 <= node_id < len(parent.accounts) for node_id in parent.registry):
        return False
    signers = select_members(decode_mask(certificate.aggregate.signers), parent.registry)
    accounts = {account.identity.public_key: account for account in map(parent.accounts.__getitem__, signers)}
    trusted_keys = {trusted.accounts[node_id].identity.public_key for node_id in trusted.registry}
    # Without a proof of possession, a key could be chosen to cancel the trusted ones in the aggregate.
    new_keys = accounts.keys() - trusted_keys - {member.identity.public_key for member in rules.genesis.members}
    verifier = Verifier(rules.genesis.run_id, rules.scheme, parent.accounts)
    return (
        2 * len(trusted_keys & accounts.keys()) > len(trusted_keys)
        and verifier.verify_certificate(certificate, parent.registry, quorum)
        and all(verify_possession(rules.genesis, rules.scheme, accounts[key]) for key in new_keys)
    )
