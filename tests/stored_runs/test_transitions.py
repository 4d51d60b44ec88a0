"""Release 0.3.0 computed `transitions.msgpack.xz` in its tests of protocols 1 and 2; see journal/stored-runs.md."""

import functools
import lzma
from pathlib import Path

import msgspec

from loom_mesh.stored_runs.genesis_4.chain.genesis import Genesis
from loom_mesh.stored_runs.genesis_4.chain.records import BlockContent, LateProof
from loom_mesh.stored_runs.genesis_4.chain.state import ChainState
from loom_mesh.stored_runs.genesis_4.chain.transition import ChainRules
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme

# The test, the genesis, the parent state, a block or else late proofs, and the root of the result.
Transition = tuple[str, msgspec.Raw, ChainState, BlockContent | None, list[LateProof], bytes]


def test_frozen_rules_give_the_state_roots_of_the_release(path=Path(__file__).parent / "transitions.msgpack.xz"):
    decode_genesis = functools.cache(lambda data: msgspec.msgpack.decode(data, type=Genesis))
    protocols, failures = set(), []
    for record in msgspec.msgpack.decode(lzma.decompress(path.read_bytes()), type=list[msgspec.Raw]):
        test_id, genesis, parent, content, proofs, root = msgspec.msgpack.decode(record, type=Transition)
        rules = ChainRules(decode_genesis(bytes(genesis)), LinearScheme())
        state = rules.apply_block(parent, content) if content else rules.apply_late_proofs(parent, proofs)[0]
        protocols.add((parent.has_protocol_2, state.has_protocol_2))
        if state.state_root != root:
            failures.append((test_id, parent.epoch))
    assert failures == []
    assert protocols == {(False, False), (False, True), (True, True)}
