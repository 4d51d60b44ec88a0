"""What all state machines of one node share: identity, finalized chain state, time and the way to send."""

import random
from collections.abc import Callable, Hashable, Iterable
from typing import TypeVar

import msgspec

from loom_mesh.chain.reachability import is_public
from loom_mesh.chain.records import Join, Presence, Topic, Verdict
from loom_mesh.chain.signing import build_operation_message, build_vote_message
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.gossip.timing import LatencyEstimator, RoundTripEstimator
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.network.messages import Message
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timing import TimingEstimator

OPTIONAL_CAP_SHARE = 0.82

Signed = TypeVar("Signed", Join, Presence, Verdict)


class NodeContext:
    def __init__(
        self,
        rules: ChainRules,
        key: NodeKey,
        state: ChainState,
        clock: Outbox,
        transport: Transport,
        record_event: Callable[[str, dict[str, object]], None],
    ) -> None:
        self.rules, self.key, self.clock, self.transport = rules, key, clock, transport
        self.plan, self.config, self.run_id = rules.genesis.plan, rules.genesis.config.mesh, rules.genesis.run_id
        self.outbox = clock
        self.estimator = TimingEstimator(self.plan)
        self.timing = LatencyEstimator(self.plan)
        self.round_trips = RoundTripEstimator(self.plan, clock, transport.get_jitter_seconds)
        self.random = random.Random(key.transport_secret + repr(clock.time()).encode())
        self._record_event = record_event
        self.storage_error: str | None = None  # The latest failed write since the last finalization.
        self.start_epoch = state.epoch  # The tip when this process started.
        self.expected_vote_bytes = 0  # What this node will receive as an aggregator if the next view is needed too.
        self.released_bytes = 0  # Of the reserve for votes, for the transfer of a locked block that voters lack.
        self.set_state(state)

    def set_state(self, state: ChainState) -> None:
        self.state, self.finalization_time = state, self.clock.time()
        self.verifier = self.rules.create_verifier(state)
        self.node_id = state.find_node_id(self.key.transport_key)

    @property
    def local(self) -> LocalState:
        self.estimator.record_task(self.timing.task_seconds)
        return LocalState(self.rules, self.key, self.state, self.estimator.estimate_timing())

    def is_recently_restarted(self, epoch: int) -> bool:
        """Return whether this process resumed a stored chain that was at most one epoch short of `epoch`."""
        return 0 < self.start_epoch >= epoch - 1

    def get_idle_seconds(self) -> float:
        """Return the time since the last finalization, or since the start."""
        return self.clock.time() - self.finalization_time

    def count_idle_epochs(self) -> float:
        return self.get_idle_seconds() / self.timing.epoch_seconds

    def record_event(self, name: str, **fields: object) -> None:
        self._record_event(name, fields)

    def report_storage_error(self, error: Exception) -> None:
        self.storage_error = str(error)
        self.record_event("storage_error", reason=self.storage_error)

    def sign_vote(self, topic: Topic, digest: bytes) -> bytes:
        return self.key.sign_message(build_vote_message(self.run_id, topic, digest))

    def sign_operation(self, operation: Signed) -> Signed:
        signature = self.key.sign_message(build_operation_message(self.run_id, operation))
        return msgspec.structs.replace(operation, signature=signature)

    def get_peer(self, node_id: int) -> Peer:
        account = self.state.accounts[node_id]
        return Peer(account.identity.transport_key)

    def get_backlog_seconds(self, lowest_priority: Priority) -> float:
        return self.transport.get_queued_bytes(lowest_priority) / self.transport.uplink_bytes_per_second

    def count_traffic_bytes(self) -> int:
        return self.transport.sent_bytes + self.transport.received_bytes

    def get_window_share(self) -> float:
        """Return the share of the traffic cap that the current window has used."""
        return self.transport.get_window_bytes() / self.plan.traffic_cap_bytes

    def count_withheld_bytes(self) -> int:
        """Return the bytes that are unused in this window, and still reserved for consensus."""
        # A slow epoch can cause one renewal too, so transfers get a new allowance only from the second.
        return self.expected_vote_bytes + self.transport.get_carried_bytes() - self.released_bytes

    def allows_optional_traffic(self) -> bool:
        """The rest of the window is reserved for proposals, votes and certificates."""
        return self.get_window_share() + self.expected_vote_bytes / self.plan.traffic_cap_bytes < OPTIONAL_CAP_SHARE

    def is_reachable(self, node_id: int | None) -> bool:
        return node_id is not None and is_public(self.state.accounts[node_id].profile.reachability)

    def send_message(
        self, node_ids: Iterable[int], message: Message, priority: Priority = Priority.CONTROL, tag: Hashable = None
    ) -> None:
        payload = msgspec.msgpack.encode(message)
        for node_id in dict.fromkeys(node_ids):
            if node_id != self.node_id:
                peer = self.get_peer(node_id)
                self.transport.send_message(peer, payload, priority, tag=tag, introduce=self.node_id is None)

    def send_to_peer(
        self, peer: Peer, message: Message, priority: Priority = Priority.CONTROL, tag: Hashable = None
    ) -> None:
        self.transport.send_message(
            peer, msgspec.msgpack.encode(message), priority, tag=tag, introduce=self.node_id is None
        )
