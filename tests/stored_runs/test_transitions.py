"""Releases 0.3.0 and 0.4.0 computed these transitions in their tests of the chain; see journal/stored-runs.md."""

import functools
import lzma
from pathlib import Path

import msgspec

from loom_mesh.stored_runs.genesis_4 import chain as chain_4
from loom_mesh.stored_runs.genesis_4.chain.transition import ChainRules as ChainRules4
from loom_mesh.stored_runs.genesis_5 import chain as chain_5
from loom_mesh.stored_runs.genesis_5.chain.transition import ChainRules as ChainRules5
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme


def check_transitions(path, chain, rules_type, decode_state):
    """Return the parent state and the result of each transition."""
    decode_genesis = functools.cache(lambda data: msgspec.msgpack.decode(data, type=chain.genesis.Genesis))
    # The test, the genesis, the parent state, a block or else late proofs, and the root of the result.
    fields = str, msgspec.Raw, msgspec.Raw, chain.records.BlockContent | None, list[chain.records.LateProof], bytes
    pairs, failures = [], []
    for record in msgspec.msgpack.decode(lzma.decompress(path.read_bytes()), type=list[msgspec.Raw]):
        test_id, genesis, encoded_parent, content, proofs, root = msgspec.msgpack.decode(record, type=tuple[fields])
        rules, parent = rules_type(decode_genesis(bytes(genesis)), LinearScheme()), decode_state(bytes(encoded_parent))
        state = rules.apply_block(parent, content) if content else rules.apply_late_proofs(parent, proofs)[0]
        pairs.append((parent, state))
        if state.state_root != root:
            failures.append((test_id, parent.epoch))
    assert failures == []
    return pairs


def test_rules_of_genesis_4_give_the_state_roots_of_the_release():
    decode_state = functools.partial(msgspec.msgpack.decode, type=chain_4.state.ChainState)
    path = Path(__file__).parent / "genesis_4_transitions.msgpack.xz"
    pairs = check_transitions(path, chain_4, ChainRules4, decode_state)
    protocols = {(parent.has_protocol_2, state.has_protocol_2) for parent, state in pairs}
    assert protocols == {(False, False), (False, True), (True, True)}


def test_rules_of_genesis_5_give_the_state_roots_of_the_release(
    path=Path(__file__).parent / "genesis_5_transitions.msgpack.xz",
):
    pairs = check_transitions(path, chain_5, ChainRules5, chain_5.state.decode_state)
    assert any(state.upgrade for _, state in pairs) and any(state.banned for _, state in pairs)
