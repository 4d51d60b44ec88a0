"""Checks the signatures that honest nodes send in consensus, whether or not anyone aggregates them."""

from collections import defaultdict
from collections.abc import Callable

from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.network.messages import Contribution, Message
from loom_mesh.testbed.simulator.host import Host


class VoteChecker:
    """A block is committable once its honest commit votes of one view and all hostile keys would form a quorum.

    Two committable blocks in one epoch are a fork, even if the simulated adversaries fail to exploit them.
    """

    def __init__(self, hosts: list[Host], add_violation: Callable[[str, str], None]) -> None:
        self._hosts, self._add_violation = hosts, add_violation
        self._digests: dict[Topic, dict[int, bytes]] = defaultdict(dict)  # By host index.
        self._commit_voters: dict[tuple[Topic, bytes], set[int]] = defaultdict(set)
        self._needed_vote_counts: dict[int, int] = {}
        self._committable_digests: dict[int, bytes] = {}

    def record_message(self, host: Host, message: Message | None) -> None:
        if (
            isinstance(message, Contribution)
            and message.level == 0
            and message.topic.kind in (Kind.PREPARE, Kind.COMMIT)
        ):
            self._record_vote(host, message.topic, message.digest)

    def _record_vote(self, host: Host, topic: Topic, digest: bytes) -> None:
        if self._digests[topic].setdefault(host.index, digest) != digest:
            self._add_violation("double_vote", f"host {host.index} signed two digests on {topic}")
        if topic.kind == Kind.COMMIT:
            voters = self._commit_voters[topic, digest]
            voters.add(host.index)
            is_committable = len(voters) == self._needed_vote_counts[topic.epoch]
            if is_committable and self._committable_digests.setdefault(topic.epoch, digest) != digest:
                self._add_violation("fork", f"two blocks of epoch {topic.epoch} are committable")

    def add_state(self, state: ChainState) -> None:
        hostile_ids = {state.find_node_id(host.settings.key.transport_key) for host in self._hosts if host.is_deviating}
        hostile_count = len(hostile_ids.intersection(state.registry))
        self._needed_vote_counts[state.epoch + 1] = max(1, compute_quorum(len(state.registry)) - hostile_count)
