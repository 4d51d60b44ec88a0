"""The operations that an upcoming leader has been sent, and their selection into a block body."""

import itertools
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.genesis import build_admission_message
from loom_mesh.chain.operations import StateEditor
from loom_mesh.chain.records import Attendance, Body, Join, Operation, Presence, Receipt
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules

MAX_OPERATIONS_PER_SENDER = 12
MAX_SENDER_COUNT = 1024
MAX_JOINER_COUNT = 256
ARRAY_HEADER_BYTES = 5


def _count_covered_nodes(operation: Attendance | Receipt) -> int:
    return decode_mask(operation.members if isinstance(operation, Receipt) else operation.aggregate.signers).bit_count()


def _get_presence_epoch(state: ChainState, operation: Operation) -> int:
    """Return the epoch of the author's previous Presence, or -1 for another operation."""
    if isinstance(operation, Presence) and operation.node_id < len(state.accounts):
        return state.accounts[operation.node_id].presence_epoch
    return -1


def is_redundant_presence(state: ChainState, operation: Operation) -> bool:
    return (
        isinstance(operation, Presence)
        and not (operation.is_leaving or operation.nonce)
        and operation.node_id not in state.missed_heartbeats
        and operation.node_id in state.registry
        and operation.address == state.accounts[operation.node_id].address
        and operation.profile == state.accounts[operation.node_id].profile
    )


def _sort_by_urgency(state: ChainState, editor: StateEditor, operations: Iterable[Operation]) -> list[Operation]:
    """The fullest attendance and receipts come first, then the operations that the chain needs, then the others."""
    summaries: dict[tuple[int, int, int], list[Attendance | Receipt]] = {}
    needed: list[Operation] = []
    redundant: list[Operation] = []
    for operation in operations:
        match operation:
            case Attendance():
                summaries.setdefault((0, *editor.rank_attendance(operation.epoch)), []).append(operation)
            case Receipt():
                summaries.setdefault((1, operation.epoch, operation.group), []).append(operation)
            case _ if is_redundant_presence(state, operation):
                redundant.append(operation)
            case _:
                needed.append(operation)
    # Nodes that send a Presence in every epoch must not take every registration, or fill the body.
    needed.sort(key=lambda operation: _get_presence_epoch(state, operation))
    ranked = [sorted(summaries[key], key=_count_covered_nodes, reverse=True) for key in sorted(summaries)]
    return [*(items[0] for items in ranked), *needed, *(item for items in ranked for item in items[1:]), *redundant]


class OperationPool:
    def __init__(self, rules: ChainRules) -> None:
        self._rules = rules
        self._operations: dict[bytes, list[Operation]] = {}
        self._joins: dict[bytes, Join] = {}

    def add_join(self, sender_key: bytes, operation: Operation) -> None:
        """A key without an account can submit only its own Join, and only with a valid ticket."""
        if not isinstance(operation, Join) or operation.identity.transport_key != sender_key:
            return
        genesis = self._rules.genesis
        if len(self._joins) < MAX_JOINER_COUNT and self._rules.scheme.verify_signature(
            [genesis.admission_key], build_admission_message(genesis.run_id, operation.identity), operation.admission
        ):
            self._joins[sender_key] = operation

    def add_operation(self, sender_key: bytes, operation: Operation) -> None:
        if sender_key in self._operations or len(self._operations) < MAX_SENDER_COUNT:
            operations = self._operations.setdefault(sender_key, [])
            if len(operations) < MAX_OPERATIONS_PER_SENDER:
                operations.append(operation)

    def _list_operations(self) -> list[Operation]:
        return list(dict.fromkeys(itertools.chain(*self._operations.values(), self._joins.values())))

    def clear(self) -> None:
        self._operations.clear()
        self._joins.clear()

    def select_body(self, state: ChainState, pending: Body) -> Body:
        """Return the operations that still apply after `pending`, the bodies that are published but not final."""
        editor = self._rules.create_editor(state, pending)
        free_bytes = self._rules.genesis.plan.body_bytes - ARRAY_HEADER_BYTES
        body, subjects = [], set()
        # Departures are removed first, so nodes that keep leaving and returning could block evictions.
        is_overdue = (
            max(state.missed_heartbeats.values(), default=0) > 2 * self._rules.genesis.config.mesh.eviction_miss_count
        )
        for operation in _sort_by_urgency(state, editor, self._list_operations()):
            if isinstance(operation, Presence) and operation.is_leaving and not editor.can_remove_departure(is_overdue):
                continue  # The chain would consume it without effect. Relays repeat it for the next block.
            size = len(msgspec.msgpack.encode(operation))
            # A node repeats its Presence in each epoch, and each repeat is valid after the previous one.
            subject = replace(operation, epoch=0, signature=b"") if isinstance(operation, Presence) else operation
            if size <= free_bytes and subject not in subjects and editor.apply_operation(operation):
                subjects.add(subject)
                body.append(operation)
                free_bytes -= size
        return tuple(body)
