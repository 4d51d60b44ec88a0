"""Tells peers which epochs this node holds, and passes on to the repair those that a leaver must hand over."""

import functools

import msgspec

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import CustodyMessage, CustodyQuery, CustodyReport
from loom_mesh.overlay.chunk_server import estimate_wire_bytes
from loom_mesh.overlay.effects import Outbox
from loom_mesh.sync.history.inventory import EpochSet, Inventory
from loom_mesh.sync.history.repair import History, LedgerView
from loom_mesh.sync.peers import insert_bounded

MAX_QUERY_COUNT = 64
OPERATION_SHARE = 0.05  # Of a window. This much of the membership account is left for operations.


def send_affordable_messages(
    outbox: Outbox, budget: TrafficBudget, messages: dict[bytes, CustodyMessage]
) -> list[bytes]:
    """Send the first of `messages`, which are keyed by receiver, and return those receivers."""
    account, receivers = TrafficAccount.MEMBERSHIP, []
    reserved_bytes = 0 if budget.is_extended() else OPERATION_SHARE * budget.get_limit_bytes()
    byte_count = budget.get_available_bytes(account) - reserved_bytes
    for receiver, message in messages.items():
        byte_count -= estimate_wire_bytes(len(msgspec.msgpack.encode(message)))
        if byte_count < 0:
            break
        outbox.send_to_peer(Peer(receiver), message, account)
        receivers.append(receiver)
    return receivers


class CustodyServer:
    def __init__(
        self, outbox: Outbox, budget: TrafficBudget, ledger: LedgerView, inventory: Inventory, history: History
    ) -> None:
        self._outbox, self._budget, self._ledger = outbox, budget, ledger
        self._inventory, self._history = inventory, history
        self._queries: dict[bytes, CustodyQuery] = {}  # By peer. They wait for the next search.
        self._is_searching = self.is_leaving = False

    def handle_query(self, peer: bytes, query: CustodyQuery) -> None:
        insert_bounded(self._queries, peer, query, MAX_QUERY_COUNT)
        self._start_search()

    def _start_search(self) -> None:
        if self._is_searching or not self._queries:
            return
        queries, self._queries, self._is_searching, state = self._queries, {}, True, self._ledger.state
        queried = {peer: EpochSet.from_message(query, state.epoch) for peer, query in queries.items()}
        leavers = [peer for peer, query in queries.items() if query.is_leaving]
        on_done = functools.partial(self._send_reports, queried, leavers)
        self._inventory.search_epochs(state, functools.reduce(EpochSet.__or__, queried.values()), on_done)

    def _send_reports(self, queried: dict[bytes, EpochSet], leavers: list[bytes]) -> None:
        """A leaver reports no epoch, so that two of them never rely on each other."""
        held = EpochSet() if self.is_leaving else self._inventory.held
        reports: dict[bytes, CustodyMessage] = {
            peer: CustodyReport(self.is_leaving, *(epochs & held).encode_ranges()) for peer, epochs in queried.items()
        }
        send_affordable_messages(self._outbox, self._budget, reports)
        for peer in () if self.is_leaving else leavers:
            self._history.request_handover(peer, queried[peer] - held)
        self._is_searching = False
        self._start_search()
