"""Delivers one node's contribution for one range until enough aggregators have acknowledged it.

An aggregator acknowledges what it holds once the certificate is late, so it receives each vote about once, however long
a pause lasts. A long-lived aggregator that stays silent is soon replaced by the next candidate (failover). Hostile ones
acknowledge too, so later retries slowly add further candidates (escalation).
"""

import functools
from collections import Counter
from collections.abc import Callable, Iterator, MutableSet, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from loom_mesh.chain.records import Kind
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.chain.vote_tree import MAX_CELL_SIZE
from loom_mesh.network.interface import Clock
from loom_mesh.network.messages import Contribution
from loom_mesh.overlay.timers import Timers

RETRY_COPY_COUNT = 2
MIN_ACKNOWLEDGEMENT_COUNT = 2  # With this many, the missing votes are probably those of other nodes.
MIN_AGGREGATOR_COUNT = 4
ATTEMPTS_PER_UNNEEDED_AGGREGATOR = (2, 6)  # With those acknowledgements, and with `MIN_AGGREGATOR_COUNT` of them.
USUAL_AGGREGATOR_COUNT = 8
ATTEMPTS_PER_ADDED_AGGREGATOR = 4
SPARING_ATTEMPT_COUNT, MAX_UNREPEATED_SHARE = 6, 0.2  # These attempts leave such a gain to the range's next report.
ACKNOWLEDGEMENT_ATTEMPT_COUNT = 32  # After these, an acknowledgement expires, in case a restart went unnoticed.


class Route(NamedTuple):
    candidates: Sequence[int]
    copy_count: int  # The first ones get each contribution at once.
    max_failover_count: int = 0  # Failover adds no later candidate. It is 0 for relays, which only escalate.
    suspects: Set[int] = frozenset()  # Candidates that have signed no recent certificate.
    responsive_count: int = MIN_ACKNOWLEDGEMENT_COUNT  # Failover ends once this many receivers answer.


def extend_route(route: Route, silent_nodes: Set[int]) -> Route:
    """Add candidates until `route.responsive_count` receivers are neither silent nor suspects."""
    count, max_count = route.copy_count, min(route.max_failover_count, len(route.candidates))
    excluded = silent_nodes | route.suspects
    while count < max_count and len(set(route.candidates[:count]) - excluded) < route.responsive_count:
        count += 1
    return route._replace(copy_count=count)


class ContributionSender:
    def __init__(
        self,
        clock: Clock,
        route: Route,
        silent_nodes: MutableSet[int],
        get_contribution: Callable[[], tuple[Contribution, int]],
        send: Callable[[Contribution, Sequence[int], Callable[[int], None]], None],
        view: int,
        is_persistent: bool,
        refusal_delay_seconds: float,
    ) -> None:
        """`get_contribution` returns the latest one with its signer count. `silent_nodes` outlasts the topic.

        A first copy that the budget has refused is tried again after `refusal_delay_seconds`.
        """
        self._timers, self._route, self._silent_nodes = Timers(clock), route, silent_nodes
        self._get_contribution, self._send_copies = get_contribution, send
        self._refusal_delay_seconds = refusal_delay_seconds
        self._send_numbers: Counter[int] = Counter()  # By aggregator, that of the latest sending.
        self._unanswered_counts: Counter[int] = Counter()
        self._acknowledged_signer_counts: Counter[int] = Counter()
        self._view, self._is_persistent, self._has_retries = view, is_persistent, False
        self._sent_signer_count = 0

    def close(self) -> None:
        self._timers.close()

    def send_contribution(self) -> None:
        """A heartbeat asks the silent receivers to answer. A vote must not, since retries have less credit."""
        contribution, self._sent_signer_count = self._get_contribution()
        receivers = self._list_receivers()
        self._send_numbers |= Counter(receivers)
        asked_nodes = [
            node for node in receivers if node in self._silent_nodes and contribution.topic.kind == Kind.HEARTBEAT
        ]
        self._send(contribution, [node for node in receivers if node not in asked_nodes])
        if asked_nodes:
            self._send(replace(contribution, needs_acknowledgement=True), asked_nodes)

    def await_acknowledgements(self, delay: float, reply_seconds: float) -> None:
        """Start the failover unless the receivers acknowledge within `delay` what they have been sent by now."""
        if self._route.max_failover_count:
            check = functools.partial(self._check_receivers, self._sent_signer_count, reply_seconds)
            self._timers.schedule(("failover", self._sent_signer_count), delay + reply_seconds, check)

    def start_retries(self, delays: Iterator[float]) -> None:
        """Only the first call counts."""
        if not self._has_retries:
            self._has_retries = True
            self._schedule_retry(1, delays)

    def handle_acknowledgement(self, sender: int, signer_count: int) -> bool:
        """Return whether `sender` was unreachable before. Other aggregators may then be back too."""
        unanswered_count = self._unanswered_counts.pop(sender, 0)
        if sender in self._send_numbers:
            self._acknowledged_signer_counts[sender] = signer_count
        if unanswered_count > 1:
            self._unanswered_counts.clear()
            nodes = self._route.candidates[:USUAL_AGGREGATOR_COUNT]
            self._send_retry([node for node in nodes if node in self._send_numbers], USUAL_AGGREGATOR_COUNT)
        return unanswered_count > 1

    def handle_peer_restart(self, node_id: int) -> None:
        """The new process of `node_id` lacks what the old one has acknowledged."""
        if self._acknowledged_signer_counts.pop(node_id, None) is not None:
            self._send_retry([node_id], 1)

    def _send(self, contribution: Contribution, receivers: Sequence[int]) -> None:
        on_refused = self._handle_refused_retry if contribution.needs_acknowledgement else self._handle_refused_copy
        self._send_copies(contribution, receivers, on_refused)

    def _handle_refused_retry(self, node_id: int) -> None:
        """`node_id` was not asked, so it is not silent. Failover would only fill further windows."""
        self._unanswered_counts -= Counter([node_id])

    def _handle_refused_copy(self, node_id: int) -> None:
        def repeat_copy() -> None:
            contribution, signer_count = self._get_contribution()
            if self._acknowledged_signer_counts[node_id] < signer_count:
                self._send(contribution, [node_id])

        self._timers.schedule(("refused", node_id), self._refusal_delay_seconds, repeat_copy)

    def _list_receivers(self) -> Sequence[int]:
        self._route = extend_route(self._route, self._silent_nodes)
        receivers = self._route.candidates[: self._route.copy_count]
        return [node for node in receivers if not self._is_probably_down(node)] or receivers

    def _is_probably_down(self, node_id: int) -> bool:
        """The only running public node reports many ranges, and could spend its whole window on such receivers."""
        return node_id in self._route.suspects and (node_id in self._silent_nodes or self._view >= VIEWS_PER_ROUND)

    def _check_receivers(self, signer_count: int, reply_seconds: float) -> None:
        """A receiver is asked once before it counts as silent, so that one lost datagram opens no path."""
        if self._timers.is_scheduled("replies"):
            return
        late_nodes = [
            node
            for node in self._list_receivers()
            if self._acknowledged_signer_counts[node] < signer_count and node not in self._silent_nodes
        ]
        if late_nodes:
            self._send_retry(late_nodes, len(late_nodes))
            replace_nodes = functools.partial(self._replace_silent_nodes, late_nodes, reply_seconds)
            self._timers.schedule("replies", reply_seconds, replace_nodes)

    def _replace_silent_nodes(self, asked_nodes: Sequence[int], reply_seconds: float) -> None:
        self._silent_nodes |= set(filter(self._unanswered_counts.__contains__, asked_nodes))
        if standbys := [node for node in self._list_receivers() if node not in self._send_numbers]:
            self._send_numbers |= Counter(standbys)
            self._send(self._get_contribution()[0], standbys)
            self._timers.schedule("standbys", reply_seconds, functools.partial(self._check_receivers, 1, reply_seconds))

    def _schedule_retry(self, attempt: int, delays: Iterator[float]) -> None:
        if (delay := next(delays, None)) is not None:
            self._timers.schedule("retry", delay, functools.partial(self._handle_timeout, attempt, delays))

    def _handle_timeout(self, attempt: int, delays: Iterator[float]) -> None:
        self._schedule_retry(attempt + 1, delays)
        if attempt % ACKNOWLEDGEMENT_ATTEMPT_COUNT == 0:
            self._acknowledged_signer_counts.clear()
        aggregators = self._route.candidates[: self._count_aggregators(attempt)]
        if self._acknowledged_signer_counts and attempt % ATTEMPTS_PER_ADDED_AGGREGATOR:
            aggregators = [node for node in aggregators if not self._is_probably_down(node)]
        if self._view < VIEWS_PER_ROUND and attempt <= SPARING_ATTEMPT_COUNT:
            aggregators = self._omit_informed_aggregators(aggregators)
        self._send_retry(aggregators, RETRY_COPY_COUNT if self._send_numbers else self._route.copy_count)

    def _omit_informed_aggregators(self, aggregators: Sequence[int]) -> list[int]:
        """While votes trickle in, a large range always holds a few more than its parents have acknowledged."""
        signer_count = self._get_contribution()[1]
        min_count = (1 - MAX_UNREPEATED_SHARE) * signer_count if signer_count > MAX_CELL_SIZE else signer_count
        return [node for node in aggregators if self._acknowledged_signer_counts[node] < min_count]

    def _count_aggregators(self, attempt: int) -> int:
        count = USUAL_AGGREGATOR_COUNT + attempt // ATTEMPTS_PER_ADDED_AGGREGATOR
        acknowledgement_count = len(self._acknowledged_signer_counts)
        if acknowledgement_count < MIN_ACKNOWLEDGEMENT_COUNT:
            return count
        has_standbys = self._route.max_failover_count > 0
        # Those routes, and the relays of view 0, last for many epochs. Hostile nodes must not be able to fail them.
        is_covered = self._view > 0 and not has_standbys and acknowledgement_count >= MIN_AGGREGATOR_COUNT
        first_count = self._route.copy_count + 1 if has_standbys else MIN_AGGREGATOR_COUNT
        return min(count, first_count + (attempt - 1) // ATTEMPTS_PER_UNNEEDED_AGGREGATOR[is_covered])

    def _send_retry(self, aggregators: Sequence[int], max_count: int) -> None:
        if not self._timers.is_closed:
            contribution, signer_count = self._get_contribution()
            receivers = [node for node in aggregators if self._acknowledged_signer_counts[node] < signer_count]
            receivers.sort(key=self._send_numbers.__getitem__)
            # Few candidates may be running, so suspects get only one copy while another receiver is left.
            receivers = [*receivers[:1], *sorted(receivers[1:], key=self._route.suspects.__contains__)][:max_count]
            self._send_numbers |= Counter(dict.fromkeys(receivers, max(self._send_numbers.values(), default=0) + 1))
            self._unanswered_counts.update(receivers if self._is_persistent else ())
            self._send(replace(contribution, needs_acknowledgement=self._is_persistent), receivers)
