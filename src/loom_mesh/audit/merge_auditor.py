"""This node's part in the audits of sampled merges. It serves their inputs as a merger, and fetches them as an auditor.

An auditor that cannot get the named inputs derives them from the sketches of the contributing groups. A juror reports
if those give other inputs, or if it gets none. Both can end in an alarm. A merger answers the latter reports with its
own if it has restarted since the merge, or if it holds the inputs and so has only failed to deliver them.
"""

import functools
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from loom_mesh.audit.merge_input_store import MergeInputStore, create_input_key, create_sketch_key
from loom_mesh.audit.replay import get_base_epoch
from loom_mesh.audit.sampled_merge import InputRequest, MergeInput, SampledMerge
from loom_mesh.chain.audit_cases import is_contradiction_report_due, is_fault_report_due, is_unserved_report_due
from loom_mesh.chain.audit_records import AuditCase
from loom_mesh.chain.parts import Part, Slice, create_topic
from loom_mesh.chain.records import Mismatch, MissingInputs, Operation, SketchOpening, Verdict
from loom_mesh.errors import ChainError
from loom_mesh.learning.interface import Learner
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import MERGE_INPUT_STREAM, Chunk, ChunkKey, ChunkRequest, ChunkStatus
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.network.messages import ChunkMessage
from loom_mesh.overlay.chunk_server import ChunkServer
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.resolver import Resolver
from loom_mesh.storage.archive import Archive, decode_value

MAX_INPUT_PROOF_BYTES = 70
MIN_UNSERVED_BLOCK_COUNT = 8  # A juror reports missing inputs only after so many fetches without progress.
MAX_SKETCH_FETCH_COUNT = 8  # At a time, since each can open new paths.


@dataclass
class _Audit:
    case: AuditCase
    resolver: Resolver[int]  # In a shared one, withheld inputs would take the queries and raise the backoff of all.
    merge: SampledMerge | None = None  # Once its block is read.
    fetches: dict[ChunkKey, Resolver[int]] = field(default_factory=dict)  # Each group's sketch has its own resolver.
    is_contradicted: bool = False
    verdict: Verdict | None = None
    unserved_block_count: int = 0  # Since the latest input. Blocks that this node applies in a catch-up do not count.

    def cancel_fetches(self) -> None:
        for key, resolver in self.fetches.items():
            resolver.cancel_fetch(key)


class MergeAuditor:
    def __init__(
        self,
        outbox: Outbox,
        transport: Transport,
        local: LocalState,
        learner: Learner,
        archive: Archive,
        rank_peers: Callable[[Sequence[int]], list[int]],
        request_entry: Callable[[int], None],
    ) -> None:
        """`request_entry` downloads an epoch's entry. A juror can lack those before its registration."""
        self._outbox, self._local, self._learner, self._archive = outbox, local, learner, archive
        self._rank_peers, self._request_entry = rank_peers, request_entry
        self._store = MergeInputStore(outbox, archive)
        account = TrafficAccount.SYNC  # Audits can wait for the bytes that the exchange leaves.
        self._create_resolver = functools.partial(Resolver, outbox, transport, account, self._get_peer)
        self._server = ChunkServer(
            outbox, transport, account, self._get_peer, self._read_chunk, lambda key: Priority.BULK
        )
        self._server.max_peer_bytes = local.plan.max_sync_bytes
        self._audits: dict[tuple[int, int], _Audit] = {}  # By epoch and role.
        self._requesters: dict[int, set[int]] = {}  # By epoch, the auditors that have asked for a retained input.
        self._first_retained_epoch: int | None = None  # An earlier process may have signed the merges before it.

    def retain_inputs(self, epoch: int, inputs: Sequence[Slice | None]) -> None:
        if self._local.config.audit_fraction:
            self._store.add_merge(self._local.state, epoch, inputs)

    def retain_sketch(self, epoch: int, group: int, parts: Sequence[Part]) -> None:
        if self._local.config.audit_fraction:
            self._store.add_sketch(self._local.state, epoch, group, parts)

    def handle_message(self, sender: int, message: ChunkMessage) -> None:
        if isinstance(message, ChunkRequest):
            if self._is_auditor(sender, message.key.index) and self._store.read_chunk(message.key):
                self._requesters.setdefault(message.key.index, set()).add(sender)
            self._server.handle_request(sender, message)
        elif isinstance(message, Chunk | ChunkStatus):
            for resolver in [
                item.fetches[message.key] for item in self._audits.values() if message.key in item.fetches
            ]:
                resolver.handle_message(sender, message)

    def handle_finalization(self, local: LocalState) -> list[Operation]:
        """Return the verdicts to submit."""
        self._local = local
        self._server.start_window()
        self._first_retained_epoch = self._first_retained_epoch or local.state.assignments[-1].epoch + 1
        pending = local.state.audits.pending
        epochs = {case.epoch for case in pending}
        self._requesters = {epoch: nodes for epoch, nodes in self._requesters.items() if epoch in epochs}
        cases = {
            (case.epoch, case.role): case for case in pending if case.merge_role and local.node_id in case.auditors
        }
        for case_key in [key for key in self._audits if key not in cases]:
            self._audits.pop(case_key).cancel_fetches()
        for case_key, case in cases.items():
            if audit := self._audits.get(case_key):
                requests = audit.merge.list_requests() if audit.merge else ()  # The next round serves the statement.
                audit.unserved_block_count += any(request.role == case.role for request in requests)
                for resolver in dict.fromkeys((audit.resolver, *audit.fetches.values())):
                    resolver.timing = local.timing
                    resolver.reset_backoff(MERGE_INPUT_STREAM)  # The holders have new budgets.
                self._fetch_inputs(audit)  # The reachable holders may have changed.
                self._fetch_sketches(audit)
            else:
                self._start_audit(case)
        verdicts = [audit.verdict for audit in self._audits.values() if audit.verdict]
        return [*verdicts, *filter(None, map(self._report_missing_inputs, pending))]

    def _report_missing_inputs(self, case: AuditCase) -> Verdict | None:
        local, audit = self._local, self._audits.get((case.epoch, case.role))
        if (node_id := local.node_id) is None:
            return None
        # So many jurors include an honest one, which requests only the inputs that the block names.
        has_inputs = len(self._requesters.get(case.epoch, set()).intersection(case.drawn_nodes)) >= case.threshold
        is_unserved = audit and audit.unserved_block_count >= MIN_UNSERVED_BLOCK_COUNT
        has_fault = (has_inputs and case.is_unserved) or case.epoch < (self._first_retained_epoch or 0)
        if has_fault and is_fault_report_due(case, node_id):
            reason = MissingInputs.MERGER_FAULT
        elif audit and audit.is_contradicted and is_contradiction_report_due(case, node_id):
            reason = MissingInputs.CONTRADICTED
        elif is_unserved and is_unserved_report_due(case, node_id, local.state.epoch):
            reason = MissingInputs.UNSERVED
        else:
            return None
        return local.sign_operation(Verdict(node_id, case.epoch, case.role, None, b"", missing_inputs=reason))

    def _get_peer(self, node_id: int) -> Peer:
        return self._local.get_peer(node_id)

    def _is_auditor(self, node_id: int, epoch: int) -> bool:
        cases = (case for case in self._local.state.audits.pending if case.merge_role and case.epoch == epoch)
        return any(node_id in case.auditors for case in cases)

    def _read_chunk(self, node_id: int, key: ChunkKey) -> bytes | None:
        if not self._is_auditor(node_id, key.index):
            return None
        return self._store.read_chunk(key) or self._store.read_sketch(key)

    def _start_audit(self, case: AuditCase) -> None:
        audit = self._audits[case.epoch, case.role] = _Audit(case, self._create_resolver(self._local.timing))
        archive, state = self._archive, self._local.state

        def read_merge() -> SampledMerge | ChainError:
            try:
                manifest = archive.read_entry(case.epoch).manifest
                assignment = state.find_assignment(case.epoch) or archive.read_state(
                    get_base_epoch(archive.rules.genesis, case.epoch)
                ).get_assignment(case.epoch)
            except ChainError as error:
                return error
            return SampledMerge(archive.rules.create_verifier(state), assignment, manifest, case.role)

        def handle_result(result: SampledMerge | ChainError) -> None:
            if self._audits.get((case.epoch, case.role)) is not audit:
                return
            if isinstance(result, ChainError):
                self._outbox.record_event("audit_error", epoch=case.epoch, group=case.group, reason=str(result))
                del self._audits[case.epoch, case.role]  # The next block starts it again.
                self._request_entry(result.epoch)
            else:
                audit.merge = result
                self._continue_audit(audit, result)

        self._outbox.submit_job(JobQueue.MERGE_AUDIT, read_merge, handle_result)

    def _continue_audit(self, audit: _Audit, merge: SampledMerge) -> None:
        node_id, case = self._local.node_id, audit.case
        if node_id is None or merge.list_requests():
            self._fetch_inputs(audit)
            return
        audit.cancel_fetches()

        def handle_result(result: Mismatch | SketchOpening | None) -> None:
            mismatch, opening = (result, None) if isinstance(result, Mismatch) else (None, result)
            audit.verdict = self._local.sign_operation(Verdict(node_id, case.epoch, case.role, mismatch, b"", opening))

        job = functools.partial(merge.recompute_result, self._learner)
        self._outbox.submit_job(JobQueue.MERGE_AUDIT, job, handle_result)

    def _fetch_inputs(self, audit: _Audit) -> None:
        if (merge := audit.merge) is None:
            return
        assignment, topology = merge.assignment, merge.assignment.era.exchange.topology
        max_bytes = max(assignment.era.exchange.part_bytes) + MAX_INPUT_PROOF_BYTES
        for request in merge.list_requests():
            slice_index = topology.list_outputs(request.role)[0] % topology.slice_count
            key = create_input_key(assignment.epoch, request.input_root, slice_index, request.position)
            accept = functools.partial(self._accept_input, audit, merge, request)
            if (data := self._store.read_chunk(key)) and accept(-1, data):  # This node is one of the mergers.
                return
            holders = self._rank_peers(assignment.era.groups[create_topic(assignment, request.role).group])
            audit.fetches[key] = audit.resolver
            audit.resolver.fetch_chunk(key, max_bytes, holders, accept, is_speculative=True)

    def _accept_input(
        self, audit: _Audit, merge: SampledMerge, request: InputRequest, sender: int, data: bytes
    ) -> bool:
        merge_input = decode_value(data, MergeInput)
        if request not in merge.list_requests():
            return True
        if merge_input is None or not merge.add_input(request, merge_input):
            return False
        audit.unserved_block_count = 0
        self._continue_audit(audit, merge)
        return True

    def _fetch_sketches(self, audit: _Audit) -> None:
        merge = audit.merge
        if merge is None or audit.unserved_block_count < MIN_UNSERVED_BLOCK_COUNT or not merge.list_requests():
            return
        era = merge.assignment.era
        for group in merge.list_missing_groups()[:MAX_SKETCH_FETCH_COUNT]:
            key = create_sketch_key(audit.case.epoch, group, merge.slice_index)
            accept = functools.partial(self._accept_sketch, audit, merge, group)
            if (data := self._store.read_sketch(key)) and accept(-1, data):
                return
            if key not in audit.fetches:
                audit.fetches[key] = self._create_resolver(self._local.timing)
            holders = self._rank_peers(era.groups[group])
            audit.fetches[key].fetch_chunk(key, max(era.exchange.part_bytes), holders, accept, is_speculative=True)

    def _accept_sketch(self, audit: _Audit, merge: SampledMerge, group: int, sender: int, data: bytes) -> bool:
        if group not in merge.list_missing_groups():
            return True
        if (part := decode_value(data, Part)) is None or not merge.add_sketch(group, part):
            return False

        def handle_result(inputs: dict[int, Slice] | None) -> None:
            audit.is_contradicted = inputs is None
            if inputs and merge.list_requests():
                merge.add_derived_inputs(inputs)
                audit.unserved_block_count = 0
                self._continue_audit(audit, merge)

        if merge.list_missing_groups():
            self._fetch_sketches(audit)
        else:
            job = functools.partial(merge.derive_inputs, self._learner)
            self._outbox.submit_job(JobQueue.MERGE_AUDIT, job, handle_result)
        return True
