"""Checks one merge of a finalized block against the inputs that its statement names.

The manifest holds the statement of each last-round merge. That of an earlier merge is one of their inputs. If the
mergers do not supply the inputs, those follow from the sketches that the contributing groups have attested.
"""

from typing import NamedTuple

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.parts import (
    ABSENT_LEAF,
    Part,
    Slice,
    create_attestation,
    list_input_leaves,
    merge_slices,
    parse_part,
    restore_statement,
)
from loom_mesh.chain.records import (
    PROOF_NODE_BYTES,
    Aggregate,
    Manifest,
    Mismatch,
    Record,
    SketchOpening,
    Statement,
    hash_merge_input,
)
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.topology import Topology
from loom_mesh.crypto.merkle import build_merkle_tree, compute_merkle_root
from loom_mesh.learning.interface import Learner

_UNSIGNED = Aggregate(b"", b"")  # The attestation of a derived input, which no merge reads.


class MergeInput(Record, frozen=True):
    part: Part
    proof: bytes  # Of the part's statement, up to the merge's `input_root`.


class InputRequest(NamedTuple):
    """The merge `role`, whose statement has `input_root`, must supply its input at `position`."""

    role: int
    input_root: bytes
    position: int


def _find_last_statement(topology: Topology, manifest: Manifest, role: int) -> tuple[int, Statement | None]:
    """Return the role and the statement of the last-round merge of the slice of `role`."""
    slice_index = topology.list_outputs(role)[0] % topology.slice_count
    entries = [item for item in manifest if item.slice_index == slice_index]
    return topology.get_role(topology.delta_outputs[slice_index]), restore_statement(entries) if entries else None


def _get_position(topology: Topology, role: int, consumer: int) -> int:
    return topology.list_inputs(consumer).index(topology.list_outputs(role)[0])


def _is_named_input(topology: Topology, request: InputRequest, statement: Statement, proof: bytes) -> bool:
    input_count = len(topology.list_inputs(request.role))
    return request.input_root == compute_merkle_root(hash_merge_input(statement), request.position, input_count, proof)


def read_sketch_leaves(topology: Topology, manifest: Manifest, role: int, opening: SketchOpening) -> dict[int, bytes]:
    """Return the leaf of each group whose sketch the merge `role` has named, or none if `opening` is invalid."""
    if topology.get_stage(role) != 1:
        return {}
    last_role, statement = _find_last_statement(topology, manifest, role)
    if statement and role != last_role:
        request = InputRequest(last_role, statement.input_root, _get_position(topology, role, last_role))
        is_named = opening.statement and _is_named_input(topology, request, opening.statement, opening.proof)
        statement = opening.statement if is_named else None
    groups, data = list(map(topology.get_role, topology.list_inputs(role))), opening.leaves
    leaves = [data[start : start + PROOF_NODE_BYTES] for start in range(0, len(data), PROOF_NODE_BYTES)]
    if not statement or len(data) != len(groups) * PROOF_NODE_BYTES:
        return {}
    if build_merkle_tree(leaves)[0] != statement.input_root:
        return {}
    return {group: leaf for group, leaf in zip(groups, leaves, strict=True) if leaf != ABSENT_LEAF}


class SampledMerge:
    def __init__(self, verifier: Verifier, assignment: Assignment, manifest: Manifest, role: int) -> None:
        self._verifier, self.assignment, self._role = verifier, assignment, role
        self._topology = assignment.era.exchange.topology
        self._last_role, self._last_statement = _find_last_statement(self._topology, manifest, role)
        self._statement = self._last_statement if role == self._last_role else None
        self._proof = b""  # Of `_statement`, if that is an input of the last round.
        self._inputs: dict[int, Slice] = {}  # By position.
        self._sketches: dict[int, Slice] = {}  # By group: the merged slice, as that group has supplied it.
        self._output = self._topology.list_outputs(role)[0]
        self.slice_index = self._output % self._topology.slice_count

    def list_requests(self) -> list[InputRequest]:
        """Return the inputs that are missing. There are none if the block does not use the merge."""
        if self._statement:
            requests = self._list_contributing_inputs(self._role, self._statement)
            return [request for request in requests if request.position not in self._inputs]
        requests = self._list_contributing_inputs(self._last_role, self._last_statement) if self._last_statement else []
        return [item for item in requests if item.position == _get_position(self._topology, self._role, item.role)]

    def add_input(self, request: InputRequest, merge_input: MergeInput) -> bool:
        """Return whether `merge_input` is attested, and is the input that the merge has named."""
        output = self._topology.list_inputs(request.role)[request.position]
        item = parse_part(self._topology, output, merge_input.part)
        if not (
            item
            and _is_named_input(self._topology, request, item.statement, merge_input.proof)
            and self._is_attested(output, item)
        ):
            return False
        if request.role == self._role:
            self._inputs[request.position] = item
        else:
            self._statement, self._proof = item.statement, merge_input.proof
        return True

    def list_missing_groups(self) -> list[int]:
        """Return the contributors whose sketches are missing. They are known only once the merge's statement is."""
        mask = decode_mask(self._statement.contributors) if self._statement else 0
        mask &= self._topology.build_group_mask(self._output)
        return [group for group in range(mask.bit_length()) if mask >> group & 1 and group not in self._sketches]

    def add_sketch(self, group: int, part: Part) -> bool:
        """Return whether `group` has attested `part` as its slice of this merge."""
        output = self._topology.list_outputs(group)[self.slice_index]
        if not ((item := parse_part(self._topology, output, part)) and self._is_attested(output, item)):
            return False
        self._sketches[group] = item
        return True

    def derive_inputs(self, learner: Learner) -> dict[int, Slice] | None:
        """Call once no sketch is missing. Return the inputs by position, or None if the statement names other ones."""
        inputs = [self._derive_output(learner, output) for output in self._topology.list_inputs(self._role)]
        if not self._statement or build_merkle_tree(list_input_leaves(inputs))[0] != self._statement.input_root:
            return None
        return {position: item for position, item in enumerate(inputs) if item}

    def add_derived_inputs(self, inputs: dict[int, Slice]) -> None:
        self._inputs |= inputs

    def recompute_result(self, learner: Learner) -> Mismatch | SketchOpening | None:
        """Call once no input is missing. A valid merge gives its opening if its inputs are sketches."""
        assignment, statement, stage = self.assignment, self._statement, self._topology.get_stage(self._role)
        if statement is None:
            return None
        inputs = list(map(self._inputs.get, range(len(self._topology.list_inputs(self._role)))))
        leaves = list_input_leaves(inputs)
        if not self._inputs or build_merkle_tree(leaves)[0] != statement.input_root:
            # An honest merge passes on the false `contributors` of an input, so this identifies nobody.
            return Mismatch(assignment.epoch, assignment.task_id, b"")
        is_last_round = self._role == self._last_role
        if merge_slices(learner, assignment.settings, inputs, is_last_round).statement != statement:
            return Mismatch(assignment.epoch, assignment.task_id, hash_merge_input(statement))
        return (
            SketchOpening(b"".join(leaves), None if is_last_round else statement, self._proof) if stage == 1 else None
        )

    def _is_attested(self, output: int, item: Slice) -> bool:
        return self._verifier.verify_attestation(self.assignment, create_attestation(self.assignment, output, item))

    def _derive_output(self, learner: Learner, output: int) -> Slice | None:
        topology, role = self._topology, self._topology.get_role(output)
        if not topology.get_stage(role):
            return self._sketches.get(role)
        inputs = [self._derive_output(learner, item) for item in topology.list_inputs(role)]
        if not any(inputs):
            return None
        result = merge_slices(learner, self.assignment.settings, inputs, is_last_round=False)
        return parse_part(topology, output, result.list_parts(_UNSIGNED)[0])

    def _list_contributing_inputs(self, role: int, statement: Statement) -> list[InputRequest]:
        mask = decode_mask(statement.contributors)
        return [
            InputRequest(role, statement.input_root, position)
            for position, output in enumerate(self._topology.list_inputs(role))
            if mask & self._topology.build_group_mask(output)
        ]
