"""The unverified operations of each sender, and the selection of operations into a block body."""

import functools
import heapq
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT, can_count_misses, find_cancelled_misses
from loom_mesh.chain.bitmaps import decode_mask, encode_mask
from loom_mesh.chain.credit import (
    CLAIMS_PER_EPOCH,
    MAX_SMALL_PERIOD_EPOCHS,
    add_tally,
    count_listed_updates,
    count_period_epochs,
    find_period,
)
from loom_mesh.chain.evidence import count_evidence_epochs
from loom_mesh.chain.operations import StateEditor
from loom_mesh.chain.records import (
    Absence,
    Aggregate,
    Attendance,
    Body,
    Declaration,
    Departure,
    FalseResult,
    Join,
    LateProof,
    Operation,
    Presence,
    Receipt,
    Steering,
)
from loom_mesh.chain.registry import count_valid_epochs, list_leaving_nodes, verify_departure
from loom_mesh.chain.result_proofs import count_visits
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.signatures import FailureCounter

MAX_OPERATIONS_PER_SENDER = 12
MAX_SENDER_COUNT = 1024
RETAINED_EPOCH_COUNT = 2  # An operation is dropped once more blocks have followed its arrival.
MAX_URGENT_PRESENCE_COUNT = 4  # Those of the nodes closest to eviction precede receipts and joins.
# So many proofs of expiring credit precede receipts and joins. They take at most about a fifth of a body.
MIN_URGENT_PROOF_COUNT, NODES_PER_URGENT_PROOF = 2, 1000
NODES_PER_URGENT_JOIN = 1300  # One join per so many nodes, and at least one, precedes receipts: a quarter of a body.
MIN_REMAINING_EPOCHS = 4  # An older registration could expire before its block, and so take room in every body.
MIN_RECEIPT_MEMBER_COUNT = 2  # A further receipt waits unless it completes so many members, or adds as many updates.
ARRAY_HEADER_BYTES = 5
SHORT_OPERATION_BYTES = 128
# Operations that keep the quorum alive come first, and those that can wait for a later block last.
_KIND_RANKS: dict[type, int] = {
    Attendance: 0,
    Departure: 1,
    Absence: 2,
    Steering: 3,
    Receipt: 4,
    LateProof: 6,
}
_DEFAULT_RANK = 5

AnyOperation = TypeVar("AnyOperation", bound=Operation)


def is_redundant_presence(state: ChainState, operation: Operation) -> bool:
    if not isinstance(operation, Presence) or operation.node_id not in state.registry:
        return False
    account = state.accounts[operation.node_id]
    return (
        operation.nonce in (b"", account.nonce)
        and operation.node_id not in state.missed_heartbeats
        and operation.profile == account.profile
    )


def is_expiring(state: ChainState, operation: Operation) -> bool:
    if not isinstance(operation, Join | Presence):
        return False
    return operation.epoch + count_valid_epochs(state, operation) < state.epoch + MIN_REMAINING_EPOCHS


def expires_before_block(state: ChainState, operation: Operation, block_epoch: int) -> bool:
    """A leader selects a body from a state that is several blocks older, in which such an operation still applies."""
    if isinstance(operation, Join | Presence):
        return operation.epoch + count_valid_epochs(state, operation) < block_epoch
    return (
        isinstance(operation, FalseResult)
        and operation.attestation.topic.epoch + count_evidence_epochs(state) < block_epoch
    )


def is_worth_clearing(state: ChainState, editor: StateEditor, attendance: Attendance) -> bool:
    """An attendance that counts no misses only cancels some. The next one would too, so a long one needs a suspect."""
    if len(msgspec.msgpack.encode(attendance)) <= SHORT_OPERATION_BYTES:
        return True
    return (
        not find_cancelled_misses(state, attendance)
        .keys()
        .isdisjoint(editor.list_nodes_with_misses(SUSPECT_MISS_COUNT))
    )


def needs_prompt_credit(state: ChainState) -> bool:
    """The epochs of a mesh this small can be shorter than a receipt's way through the busy roots, so none may wait."""
    assignment = state.assignments[0]
    is_small = assignment.era.candidate_count <= CLAIMS_PER_EPOCH
    return is_small and count_period_epochs(assignment) <= MAX_SMALL_PERIOD_EPOCHS


def merge_departures(
    rules: ChainRules, state: ChainState, departures: Iterable[Departure], is_valid: Callable[[Departure], bool]
) -> list[Departure]:
    """Return one aggregate per epoch, the latest first, of the `departures` that are valid and disjoint."""
    merged: dict[int, Aggregate] = {}
    for departure in sorted(departures, key=lambda item: (-item.epoch, -measure_coverage(item))):
        added, known = departure.aggregate, merged.get(departure.epoch)
        mask, known_mask = decode_mask(added.signers), decode_mask(known.signers) if known else 0
        if not mask & known_mask and list_leaving_nodes(state, departure) and is_valid(departure):
            signature = rules.scheme.combine_signatures([item.signature for item in (added, known) if item])
            merged[departure.epoch] = Aggregate(encode_mask(mask | known_mask), signature)
    return [Departure(epoch, aggregate) for epoch, aggregate in merged.items()]


def _is_decodable(operation: Operation) -> bool:
    """Only decoding checks the bounds of a record, and a leader's own operations reach its pool without it."""
    try:
        msgspec.msgpack.decode(msgspec.msgpack.encode((operation,)), type=Body)
    except msgspec.ValidationError:
        return False
    return True


def measure_coverage(operation: Operation) -> int:
    if isinstance(operation, Presence):
        return operation.epoch  # It covers the heartbeats up to this one.
    if isinstance(operation, Receipt):
        return count_listed_updates(operation.tally)
    return decode_mask(operation.aggregate.signers).bit_count() if isinstance(operation, Attendance | Departure) else 0


def get_subject(operation: Operation) -> object:
    """Operations with one subject are versions of each other."""
    match operation:
        case Join():
            return replace(operation, epoch=0, transport_signature=b"")
        case Presence():
            return replace(operation, epoch=0, signature=b"")
        case Attendance():
            return operation.epoch
        case Receipt():
            return operation.last_epoch, operation.group
    return operation


def _get_order(state: ChainState, operation: Operation) -> int:
    """Nodes that send a Presence in every epoch must not take every registration. Only one attendance counts misses."""
    if isinstance(operation, Presence) and operation.node_id < len(state.accounts):
        return state.accounts[operation.node_id].presence_epoch
    if isinstance(operation, LateProof):
        return -count_visits(state, operation)
    if isinstance(operation, Absence):
        return -operation.epoch
    if isinstance(operation, Attendance):
        if can_count_misses(state, operation):
            return -operation.epoch
        return -(2**31) - sum(count**2 for count in find_cancelled_misses(state, operation).values())
    return operation.last_epoch if isinstance(operation, Receipt) else -1


def _is_minor_receipt(state: ChainState, operation: Operation) -> bool:
    """A member can sign many of these, so they count as further versions. A larger one replaces several proofs."""
    if not isinstance(operation, Receipt):
        return False
    period = find_period(state.credit_periods, operation.group, operation.last_epoch)
    if period is None or not period.key:
        return False
    added_count = sum(
        (mask if mask == period.epoch_mask else mask ^ previous_mask).bit_count()
        for previous_mask, mask in zip(period.credited, add_tally(period, operation), strict=True)
        if mask != previous_mask
    )
    return added_count < MIN_RECEIPT_MEMBER_COUNT * len(period.epochs)


def _select_urgent_proofs(state: ChainState, operations: Iterable[Operation]) -> list[LateProof]:
    """Return the proofs of the keys whose tasks are closest to expiry. Of each key, the one that covers most tasks."""
    best: dict[bytes, tuple[int, int, LateProof]] = {}  # By key hash, after the visit count and the epoch.
    for proof in operations:
        if isinstance(proof, LateProof) and (visit_count := count_visits(state, proof)):
            item = visit_count, proof.epoch, proof
            best[proof.key_hash] = max(best.get(proof.key_hash, item), item, key=lambda item: item[:2])
    max_count = max(MIN_URGENT_PROOF_COUNT, len(state.registry) // NODES_PER_URGENT_PROOF)
    return [proof for _, _, proof in heapq.nlargest(max_count, best.values(), key=lambda item: item[0])]


def _select_urgent_joins(state: ChainState, operations: Iterable[Operation]) -> list[Join]:
    """Return the oldest that no block has applied, one of each key."""
    joins = {item.public_key: item for item in operations if isinstance(item, Join)}
    pending = (join for public_key, join in joins.items() if not state.has_public_key(public_key))
    return heapq.nsmallest(max(1, len(state.registry) // NODES_PER_URGENT_JOIN), pending, key=lambda join: join.epoch)


def sort_by_priority(state: ChainState, operations: Sequence[AnyOperation]) -> list[AnyOperation]:
    """The fullest version of each subject precedes all further versions, and redundant presences come last."""
    version_counts = Counter[object]()
    ranks: dict[AnyOperation, tuple[bool, int, int, int]] = {}
    endangered = heapq.nlargest(
        MAX_URGENT_PRESENCE_COUNT,
        {item.node_id for item in operations if isinstance(item, Presence)} & state.missed_heartbeats.keys(),
        key=state.missed_heartbeats.__getitem__,
    )
    urgent = {*_select_urgent_proofs(state, operations), *_select_urgent_joins(state, operations)}
    for operation in sorted(operations, key=measure_coverage, reverse=True):
        version_counts[subject := get_subject(operation)] += 1 + _is_minor_receipt(state, operation)
        if isinstance(operation, Attendance) and not can_count_misses(state, operation):
            version_counts[subject] = 1  # The fullest version may be the one that omits the same nodes each time.
        kind_rank, order = _KIND_RANKS.get(type(operation), _DEFAULT_RANK), _get_order(state, operation)
        if isinstance(operation, Presence) and operation.node_id in endangered:
            kind_rank = _KIND_RANKS[Departure]
        elif isinstance(operation, Join | LateProof) and operation in urgent:
            kind_rank = _KIND_RANKS[Receipt]  # Its negative `order` precedes that of every receipt.
        ranks[operation] = is_redundant_presence(state, operation), version_counts[subject], kind_rank, order
    return sorted(ranks, key=ranks.__getitem__)


class OperationPool:
    def __init__(self) -> None:
        self._operations: dict[bytes, dict[object, tuple[Operation, int]]] = {}  # By sender and subject, with its age.

    def add_operation(self, sender_key: bytes, operation: Operation) -> None:
        """A sender's latest operations replace its earlier ones."""
        if sender_key in self._operations or len(self._operations) < MAX_SENDER_COUNT:
            operations = self._operations.setdefault(sender_key, {})
            operations[get_subject(operation)] = operation, 0
            if len(operations) > MAX_OPERATIONS_PER_SENDER:
                del operations[next(iter(operations))]

    def remove_operation(self, sender_key: bytes, operation: Operation) -> None:
        self._operations.get(sender_key, {}).pop(get_subject(operation), None)

    def remove_sender(self, sender_key: bytes) -> None:
        self._operations.pop(sender_key, None)

    def iterate_operations(self) -> Iterator[tuple[bytes, Operation]]:
        return ((key, item) for key, operations in self._operations.items() for item, _ in operations.values())

    def handle_finalization(self) -> None:
        aged = {
            key: {subject: (item, age + 1) for subject, (item, age) in operations.items() if age < RETAINED_EPOCH_COUNT}
            for key, operations in self._operations.items()
        }
        self._operations = {key: operations for key, operations in aged.items() if operations}

    def shuffle_senders(self, generator: random.Random) -> None:
        """Among operations of equal priority, such as Joins, the earliest sender then has no advantage."""
        self._operations = dict(generator.sample(list(self._operations.items()), len(self._operations)))

    def select_body(
        self,
        rules: ChainRules,
        state: ChainState,
        declarations: Sequence[Declaration] = (),
        spread: Iterable[Operation] = (),
        inline_bytes: float = math.inf,
        max_bytes: float = math.inf,
    ) -> Body:
        """Return the operations that apply to `state`, as far as they fit a body and `max_bytes`.

        `spread` ones win ties. The others travel in the outline, and take at most `inline_bytes`.
        A sender is ignored after its first invalid signature. A limit on all of them would let hostile nodes empty it.
        """
        senders: dict[Operation, set[bytes]] = {operation: set() for operation in spread}
        for sender_key, operation in self.iterate_operations():
            if senders.get(operation) != set():
                senders.setdefault(operation, set()).add(sender_key)
        scheme = FailureCounter(rules.scheme)
        free_bytes = min(max_bytes, rules.genesis.plan.body_bytes) - ARRAY_HEADER_BYTES
        editor = StateEditor(rules.genesis, scheme, state)
        body: dict[object, Operation] = {}
        ignored_senders: set[bytes] = set()
        has_counted_misses = False

        def check_operation(operation: Operation, is_valid: Callable[[], bool]) -> bool:
            if senders.get(operation) and senders[operation] <= ignored_senders:
                return False
            failure_count = scheme.failure_count
            if not (is_accepted := is_valid()) and scheme.failure_count > failure_count:
                ignored_senders.update(senders.get(operation, ()))
            return is_accepted

        def check_departure(departure: Departure) -> bool:
            verifier = Verifier(rules.genesis.run_id, scheme, state.accounts)
            return check_operation(departure, functools.partial(verify_departure, verifier, state, departure))

        departures = (item for item in senders if isinstance(item, Departure))
        others = (item for item in senders if not isinstance(item, Departure | Declaration))
        candidates = [*merge_departures(rules, state, departures, check_departure), *others]
        for operation in (*declarations, *sort_by_priority(state, candidates)):
            # Each repetition of a Presence is valid after the previous one.
            key = get_subject(operation) if isinstance(operation, Presence) else operation
            size, apply = len(msgspec.msgpack.encode(operation)), functools.partial(editor.apply_operation, operation)
            counts_misses = (
                isinstance(operation, Attendance) and not has_counted_misses and can_count_misses(state, operation)
            )
            if isinstance(operation, Attendance) and not (counts_misses or is_worth_clearing(state, editor, operation)):
                continue
            inline_size = size * bool(senders.get(operation))
            if (
                size <= free_bytes
                and inline_size <= inline_bytes
                and key not in body
                and _is_decodable(operation)
                and check_operation(operation, apply)
            ):
                body[key] = operation
                free_bytes, inline_bytes = free_bytes - size, inline_bytes - inline_size
                has_counted_misses |= counts_misses
        return tuple(body.values())
