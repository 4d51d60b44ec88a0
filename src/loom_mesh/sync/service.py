"""Connects the parts of catch-up, and routes their messages."""

from collections.abc import Callable, Sequence

from loom_mesh.chain.admission import Ticket
from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import (
    BatchOffer,
    BatchReply,
    BatchRequest,
    BlobReply,
    BlobRequest,
    Referral,
    ReferralRequest,
    Subscription,
    SyncMessage,
    TicketProof,
)
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.admission import TicketExchange
from loom_mesh.sync.batch_server import BatchServer
from loom_mesh.sync.budget import BULK_CAP_SHARE, SpareBudget
from loom_mesh.sync.fetcher import BlobFetcher
from loom_mesh.sync.history import HistoryRepair
from loom_mesh.sync.ledger import Ledger
from loom_mesh.sync.requesters import RequesterQueue
from loom_mesh.sync.server import SyncServer

WINDOW_CHECK_HOPS = 4


class SyncService:
    def __init__(
        self,
        context: NodeContext,
        archive: Archive,
        *,
        ticket: Ticket | None,
        bootstrap_peers: Sequence[Peer],
        is_reachable: bool,
        checkpoint_bytes: int,
        count_inbound_bytes: Callable[[], int],
        inspect_entry: Callable[[ChainState, LedgerEntry], None],
        on_entries: Callable[[], None],
    ) -> None:
        self._context = context
        self._timers = Timers(context.clock)
        self.tickets = TicketExchange(context, ticket)
        self._queue = RequesterQueue(context, self.tickets, checkpoint_bytes)
        self._budget = SpareBudget(context, count_inbound_bytes, self._queue.start_window)
        self.ledger = Ledger(context, archive, self._budget, ticket, bootstrap_peers, inspect_entry, on_entries)
        self._allowance = self.ledger.fetcher.allowance
        self.ledger.fetcher.subscriber.is_reachable = is_reachable
        self.fetcher = BlobFetcher(context, archive.store, self.ledger.fetcher)
        self.server = SyncServer(context, archive, self._budget, self._queue)
        self.batch_server = BatchServer(context, archive, self.ledger, self._budget, self._queue)
        self.history = HistoryRepair(context, archive, self.ledger, self.fetcher)

    def handle_commit(self) -> None:
        """The mesh has begun its next epoch. The rest of the delta counts against that one if this window is full."""
        self._timers.schedule("window", WINDOW_CHECK_HOPS * self._context.timing.hop_seconds, self._check_window)

    def _check_window(self) -> None:
        if self._allowance.covers_several_epochs():
            return
        if not self._allowance.is_exhausted() and self._context.get_window_share() < BULK_CAP_SHARE:
            self.handle_commit()
        else:
            self._budget.start_early_window()
            self._allowance.reset(self._context.state.epoch + 1)

    def handle_finalization(self, is_live: bool) -> None:
        """Start the next traffic window."""
        self._timers.cancel("window")
        self._budget.start_window(is_live)
        if self.ledger.state.epoch == self._context.state.epoch:
            self._allowance.reset(self._context.state.epoch)
        if is_live:
            self.ledger.fetcher.subscriber.count_live_epoch()
            self.batch_server.request_referral()

    def handle_message(self, peer: Peer, message: SyncMessage) -> None:
        match message:
            case BlobRequest():
                self.server.answer_blob_request(peer, message)
            case BlobReply():
                self.ledger.fetcher.handle_reply(peer, message)
            case TicketProof():
                self.tickets.handle_proof(peer, message)
            case Subscription():
                self.batch_server.handle_subscription(peer, message)
            case BatchOffer():
                self.ledger.fetcher.subscriber.handle_offer(peer, message)
            case BatchRequest():
                self.batch_server.handle_request(peer, message)
            case BatchReply():
                self.ledger.fetcher.subscriber.handle_reply(peer, message)
            case ReferralRequest():
                if self._queue.is_known(peer.transport_key) and (referral := self.batch_server.create_referral()):
                    self.server.reply_within_quota(peer, referral)
            case Referral():
                self.batch_server.handle_referral(peer, message)
