"""Run with release 0.4.0's interpreter: RECORDING ALL_OUTPUT SELECTED_OUTPUT.

Drops the transitions that the release does not reproduce outside their test, which patched a constant. Selects those
that add a pair of consecutive lines of `chain/`, the smallest first.
"""

import functools
import lzma
import sys
from pathlib import Path

import msgspec

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import BlockContent, LateProof
from loom_mesh.chain.state import decode_state
from loom_mesh.chain.transition import ChainRules
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme

Transition = tuple[str, msgspec.Raw, msgspec.Raw, BlockContent | None, list[LateProof], bytes]
decode_genesis = functools.cache(lambda data: msgspec.msgpack.decode(data, type=Genesis))
data, records, offset = Path(sys.argv[1]).read_bytes(), [], 0
while offset < len(data):
    size = int.from_bytes(data[offset : offset + 4])
    records.append(data[offset + 4 : (offset := offset + 4 + size)])
arcs, covered, reproduced, selected = set(), set(), [], []


def trace_call(frame, *_):
    previous_line = 0

    def trace_line(frame, *_):
        nonlocal previous_line
        arcs.add((frame.f_code.co_filename, previous_line, previous_line := frame.f_lineno))
        return trace_line

    return trace_line if "/chain/" in frame.f_code.co_filename else None


for record in sorted(records, key=len):
    arcs.clear()
    try:
        _, genesis, parent, content, proofs, root = msgspec.msgpack.decode(record, type=Transition)
        rules, parent = ChainRules(decode_genesis(bytes(genesis)), LinearScheme()), decode_state(bytes(parent))
    except ValueError:
        continue
    sys.settrace(trace_call)
    state = rules.apply_block(parent, content) if content else rules.apply_late_proofs(parent, proofs)[0]
    sys.settrace(None)
    if state.state_root == root:
        reproduced.append(msgspec.Raw(record))
        if not arcs <= covered:
            covered |= arcs
            selected.append(msgspec.Raw(record))
Path(sys.argv[2]).write_bytes(lzma.compress(msgspec.msgpack.encode(reproduced), preset=0))
Path(sys.argv[3]).write_bytes(lzma.compress(msgspec.msgpack.encode(selected)))
print(f"{len(records)} recorded, {len(reproduced)} reproduced, {len(selected)} selected")
