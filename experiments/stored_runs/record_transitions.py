"""A pytest plugin for release 0.4.0's `tests/chain`. It appends each state transition to the file `$TRANSITIONS`."""

import os

import msgspec
import pytest

from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.signatures import BLS

MAX_ACCOUNT_COUNT = 64


@pytest.fixture(autouse=True)
def record_transitions(request):
    compute_state, apply_late_proofs, records = ChainRules._compute_state, ChainRules.apply_late_proofs, []

    def record_result(rules, parent, content, proofs, state):
        if len(parent.accounts) <= MAX_ACCOUNT_COUNT and rules.scheme is not BLS:
            inputs = rules.genesis, msgspec.Raw(parent.encode_fields()), content, proofs
            records.append(msgspec.msgpack.encode((request.node.nodeid, *inputs, state.state_root)))

    def record_block(rules, parent, content):
        record_result(rules, parent, content, (), state := compute_state(rules, parent, content))
        return state

    def record_proofs(rules, parent, proofs):
        result = apply_late_proofs(rules, parent, proofs := list(proofs))
        record_result(rules, parent, None, proofs, result[0])
        return result

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ChainRules, "_compute_state", record_block)
        patch.setattr(ChainRules, "apply_late_proofs", record_proofs)
        yield
    with open(os.environ["TRANSITIONS"], "ab") as file:
        file.writelines(len(record).to_bytes(4) + record for record in records)
