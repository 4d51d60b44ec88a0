"""Sends this node's operations to the next leader: its registration, receipts, heartbeats, verdicts and evidence."""

import contextlib
import math
from collections.abc import Iterable

from loom_mesh.chain.operations import RECENT_EPOCH_COUNT
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC
from loom_mesh.chain.records import (
    Attendance,
    AttestedReceipt,
    Equivocation,
    FalseResult,
    Forgery,
    Identity,
    Join,
    Operation,
    Presence,
    Profile,
    Receipt,
    strip_attestation,
)
from loom_mesh.chain.state import ChainState
from loom_mesh.consensus.body_pipeline import BodyPipeline
from loom_mesh.consensus.registration_relay import RegistrationRelay
from loom_mesh.gossip.context import NodeContext
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Submission
from loom_mesh.node.environment import NodeSettings
from loom_mesh.node.vote_store import VoteStore
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.recency import MAX_BASE_LAG_EPOCHS

# When many nodes have cause to write to one leader, each does so with a probability that leaves about this many.
EXPECTED_SENDER_COUNT = 16
ENTRY_RELAY_COUNT = 2
RECEIPTS_KEY = "receipts"


class Submitter:
    def __init__(
        self, context: NodeContext, settings: NodeSettings, archive: Archive, bodies: BodyPipeline, votes: VoteStore
    ) -> None:
        self._context, self._settings, self._bodies, self._pool = context, settings, bodies, bodies.pool
        self._votes = votes
        self._relay = RegistrationRelay(context, bodies, self._send_operation)
        # These are repeated with each leader until the chain holds them, because a leader may omit them.
        self._equivocations: dict[int, Equivocation] = {}
        self._receipts = archive.read_value(RECEIPTS_KEY, dict[int, Receipt | AttestedReceipt]) or {}
        self._archive = archive
        self._registration_epoch = -1
        self._has_left = False
        self.profile = Profile(PUBLIC if settings.advertised_address else OUTBOUND_ONLY)

    def add_equivocation(self, evidence: Equivocation) -> None:
        self._equivocations[evidence.node_id] = evidence

    def handle_submission(self, sender_key: bytes, operation: Operation, has_account: bool) -> None:
        if has_account:
            self._pool.add_operation(sender_key, operation)
        else:
            self._pool.add_join(sender_key, operation)
        if isinstance(operation, Join | Presence):
            sender = self._context.state.find_node_id(sender_key)
            self._relay.relay_operation(operation, isinstance(operation, Presence) and operation.node_id == sender)

    def submit_departure(self) -> None:
        context, state, self._has_left = self._context, self._context.state, True
        if context.node_id in state.registry:
            presence = Presence(
                context.node_id, state.epoch, self._settings.advertised_address, True, b"", self.profile
            )
            self._send_registration(state, context.sign_operation(presence), len(state.registry))

    def submit_registration(self, state: ChainState) -> None:
        """Send the operation, if any is due, that gets this node into the registry or keeps it there.

        `state` may be ahead of the tip: by the time its slices have arrived, its leader would have published.
        """
        context, settings, address = self._context, self._settings, self._settings.advertised_address
        node_id = state.find_node_id(context.key.transport_key)
        if self._has_left or state.epoch <= self._registration_epoch or node_id in state.banned:
            return
        # A slow voter sends no heartbeats while it applies an earlier delta, so it may cancel its eviction.
        max_lag = MAX_BASE_LAG_EPOCHS if node_id in state.registry and self._votes.has_log() else 0
        if context.timing.has_long_epochs and context.state.epoch + max_lag < state.epoch:
            return  # It would count towards the quorum in the next block, before it can vote.
        self._registration_epoch, nonce = state.epoch, self._votes.get_recovery_nonce(context.random)
        if node_id is None:
            if settings.ticket:
                identity = Identity(context.key.public_key, context.key.transport_key, settings.name)
                join = Join(identity, address, settings.ticket.admission, b"", self.profile, nonce or b"")
                self._send_registration(state, context.sign_operation(join), math.inf)
            return
        miss_limit, account = context.config.eviction_miss_count // 2, state.accounts[node_id]
        if node_id not in state.registry:
            author_count = len(state.accounts) - len({*state.registry, *state.banned})
        elif state.missed_heartbeats.get(node_id, 0) >= miss_limit:
            author_count = sum(count >= miss_limit for count in state.missed_heartbeats.values())
        elif nonce or (account.address, account.profile) != (address, self.profile):
            author_count = len(state.registry)
        else:
            return
        presence = Presence(node_id, state.epoch, address, False, b"", self.profile, nonce or b"")
        self._send_registration(state, context.sign_operation(presence), author_count)

    def submit_operations(self, new_operations: Iterable[Operation]) -> None:
        """Send what neither the chain nor the pending bodies make redundant."""
        context, state = self._context, self._context.state
        self.submit_registration(state)
        self._relay.repeat_departures()
        operations: list[Operation] = []
        receipts = {epoch: item for epoch, item in self._receipts.items() if state.epoch - epoch < RECENT_EPOCH_COUNT}
        for operation in new_operations:
            if isinstance(operation, Receipt):
                receipts[operation.epoch] = operation
            elif not (isinstance(operation, FalseResult) and operation.node_id == context.node_id):
                operations.append(operation)
        self._store_receipts(receipts)
        self._equivocations = {node: item for node, item in self._equivocations.items() if node not in state.banned}
        operations += [*map(self._shorten_receipt, self._receipts.values()), *self._equivocations.values()]
        attester_count, draw = context.plan.group_count * context.plan.group_size, context.random.random()
        holder_counts = {Equivocation: len(state.registry), Forgery: len(state.registry), FalseResult: attester_count}
        operations = [item for item in operations if draw * holder_counts.get(type(item), 1) < EXPECTED_SENDER_COUNT]
        if operations:
            kinds = set(map(type, operations))
            pending = [item for item in self._bodies.list_pending_operations() if type(item) in kinds]
            editor = context.rules.create_editor(state, pending)
            operations.sort(key=lambda item: editor.rank_attendance(item.epoch) if isinstance(item, Attendance) else ())
            for operation in filter(editor.apply_operation, operations):
                self._send_operation(state, self._bodies.list_collectors(state), operation)

    def _shorten_receipt(self, receipt: Receipt) -> Receipt:
        merged = self._context.state.find_merged_epoch(receipt.epoch)
        return strip_attestation(receipt) if merged and merged.get_commitment(receipt.group) else receipt

    def _store_receipts(self, receipts: dict[int, Receipt]) -> None:
        """A receipt is final three blocks after its epoch, so a restart of all nodes would lose that much credit."""
        if receipts != self._receipts:
            self._receipts = receipts
            with contextlib.suppress(StorageError):  # The group's other aggregators store them too.
                self._archive.write_values({RECEIPTS_KEY: receipts})

    def _send_registration(self, state: ChainState, operation: Join | Presence, author_count: float) -> None:
        """`author_count` bounds the nodes with the same cause to write. Hostile nodes can exhaust only the relays."""
        generator, relays = self._context.random, state.assignments[-1].relays
        is_direct = generator.random() < EXPECTED_SENDER_COUNT / author_count
        entry_relays = generator.sample(relays, min(ENTRY_RELAY_COUNT, len(relays)))
        self._send_operation(state, self._bodies.list_collectors(state) * is_direct + entry_relays, operation)

    def _send_operation(self, state: ChainState, receivers: list[int], operation: Operation) -> None:
        context = self._context
        for receiver in dict.fromkeys(receivers):
            if receiver == context.node_id:
                self._pool.add_operation(context.key.transport_key, operation)
            else:
                account = state.accounts[receiver]
                context.send_to_peer(Peer(account.identity.transport_key, account.address), Submission(operation))
