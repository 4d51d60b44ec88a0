"""The operations that an upcoming leader has been sent, and their selection into a block body."""

import msgspec

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.records import Attendance, Body, Operation, Receipt
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules

MAX_OPERATIONS_PER_SENDER = 12
MAX_SENDER_COUNT = 1024
ARRAY_HEADER_BYTES = 5


def _count_covered_nodes(operation: Operation) -> int:
    match operation:
        case Attendance():
            return decode_mask(operation.aggregate.signers).bit_count()
        case Receipt():
            return decode_mask(operation.members).bit_count()
    return 1


class OperationPool:
    def __init__(self, rules: ChainRules) -> None:
        self._rules = rules
        self._operations: dict[bytes, list[Operation]] = {}

    def add_operation(self, sender_key: bytes, operation: Operation) -> None:
        if sender_key in self._operations or len(self._operations) < MAX_SENDER_COUNT:
            operations = self._operations.setdefault(sender_key, [])
            if len(operations) < MAX_OPERATIONS_PER_SENDER:
                operations.append(operation)

    def clear(self) -> None:
        self._operations.clear()

    def select_body(self, state: ChainState, pending: Body) -> Body:
        """Return the operations that still apply after `pending`, the bodies that are published but not final."""
        editor = self._rules.create_editor(state, pending)
        free_bytes = self._rules.genesis.plan.body_bytes - ARRAY_HEADER_BYTES
        candidates = dict.fromkeys(operation for operations in self._operations.values() for operation in operations)
        body = []
        for operation in sorted(candidates, key=_count_covered_nodes, reverse=True):
            size = len(msgspec.msgpack.encode(operation))
            if size <= free_bytes and editor.apply_operation(operation):
                body.append(operation)
                free_bytes -= size
        return tuple(body)
