"""The serving side of bulk transfers: offers idle uplink time and spare traffic to the first subscriber."""

import itertools

from msgspec.structs import replace

from loom_mesh.chain.genesis import is_valid_address
from loom_mesh.crypto.blob_tree import parse_index_blob
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import (
    BatchOffer,
    BatchReply,
    BatchRequest,
    BlobKey,
    Contact,
    Referral,
    ReferralRequest,
    Subscription,
)
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.batches import BATCH_FRAMING_BYTES, get_batch_bytes, get_round_seconds
from loom_mesh.sync.budget import SpareBudget
from loom_mesh.sync.compression import compress_blob
from loom_mesh.sync.entries import read_served_blob
from loom_mesh.sync.ledger import MAX_URGENT_LAG_EPOCHS, Ledger
from loom_mesh.sync.requesters import MAX_GUARANTEED_SHARE, Requester, RequesterQueue

MAX_UNANSWERED_OFFERS = 2
MIN_BATCH_SHARE = 0.4
MAX_PREEMPTING_UPLINK_SHARE = 0.3
STARVED_PREEMPTING_UPLINK_SHARE = 0.5
NODES_PER_DOWNLOAD = 6
OFFER_BYTES = 10
# In rounds.
CHECK_INTERVAL = 1 / 32  # Also the time after which an unanswered offer goes to the next subscriber.
OFFER_RETRY_INTERVAL = 1 / 2
MAX_BATCH_DURATION = 1 / 8  # A slow uplink sends smaller batches.


class BatchServer:
    def __init__(
        self, context: NodeContext, archive: Archive, ledger: Ledger, budget: SpareBudget, queue: RequesterQueue
    ) -> None:
        self._context, self._archive, self._ledger, self._budget, self._queue = context, archive, ledger, budget, queue
        self._timers = Timers(context.clock)
        self._next_preemption_time = context.clock.time()
        self._referrer_key: bytes | None = None

    def handle_subscription(self, peer: Peer, subscription: Subscription, is_referred: bool = False) -> None:
        was_idle = not self._queue.list_subscribers()
        self._queue.add_subscription(peer, subscription, is_referred)
        self._schedule_offer(0 if was_idle else CHECK_INTERVAL)

    def handle_request(self, peer: Peer, request: BatchRequest) -> None:
        context, requester = self._context, self._queue.get_requester(peer.transport_key)
        if requester is None or not requester.offered_bytes:
            return
        byte_count, requester.offered_bytes, requester.unanswered_count = requester.offered_bytes, 0, 0
        requester.next_offer_time = requester.last_time = context.clock.time()
        requester.is_subscribed, requester.is_referred = bool(request.keys), False
        self._schedule_offer(0)
        if not request.keys:
            return
        requester.subscription = replace(requester.subscription, snapshot_epoch=request.snapshot_epoch)
        blobs = self._read_blobs(request, byte_count)
        if not self._budget.fits_batch(sum(map(len, filter(None, blobs)))):
            blobs = []
        reply_bytes, is_preempting = (
            BATCH_FRAMING_BYTES + sum(map(len, filter(None, blobs))),
            self._may_preempt(requester),
        )
        priority = Priority.PREFETCH
        if is_preempting:
            priority, share = Priority.BULK, MAX_PREEMPTING_UPLINK_SHARE
            if self._is_starved(requester):
                priority, share = Priority.CONTROL, STARVED_PREEMPTING_UPLINK_SHARE
            seconds = reply_bytes / context.transport.uplink_bytes_per_second
            self._next_preemption_time = context.clock.time() + seconds / share
        self._charge_bytes(requester, reply_bytes, is_preempting)
        reply = BatchReply(request.nonce, tuple(blobs), self._select_contact() if request.needs_peer else None)
        context.send_to_peer(peer, reply, priority)

    def list_requested_snapshots(self) -> list[int]:
        """Return the epochs of the snapshots that are being downloaded, in the order of service."""
        return list(dict.fromkeys(item.subscription.snapshot_epoch for item in self._queue.list_requesters()))

    def request_referral(self) -> None:
        """Nobody can subscribe to an outbound-only node, so it asks a relay for a node that is waiting."""
        context = self._context
        has_capacity = self._budget.get_spare_bytes() >= MIN_BATCH_SHARE * get_batch_bytes(context.plan)
        if has_capacity and context.node_id in context.state.registry and not context.is_reachable(context.node_id):
            relay = context.get_peer(context.random.choice(context.state.assignments[-1].relays))
            self._referrer_key = relay.transport_key
            context.send_to_peer(relay, ReferralRequest())

    def create_referral(self) -> Referral | None:
        for requester in self._queue.list_subscribers():
            (key, address), subscription = requester.peer, requester.subscription
            if address and subscription.is_reachable and not (subscription.is_repair or self._queue.is_overdrawn(key)):
                return Referral(Contact(key, address), subscription.start_epoch)
        return None

    def handle_referral(self, peer: Peer, referral: Referral) -> None:
        contact = referral.contact
        if peer.transport_key == self._referrer_key and is_valid_address(contact.address):
            self._referrer_key = None
            subscription = Subscription(start_epoch=referral.start_epoch)
            self.handle_subscription(Peer(contact.transport_key, contact.address), subscription, is_referred=True)

    def _limit_concurrent_downloads(self, subscribers: list[Requester]) -> list[Requester]:
        """In a small mesh, batches for later downloads slow the first one until the chain outgrows it."""
        context, queue = self._context, self._queue
        oldest_time = context.clock.time() - get_round_seconds(context) / 2
        # A download that waits for the end of a pause must not block the voter that can end it.
        downloads = filter(queue.is_catching_up, itertools.filterfalse(self._is_deferred, queue.list_requesters()))
        active_keys = [
            item.peer.transport_key for item in downloads if item.is_subscribed or item.last_time > oldest_time
        ]
        waiting_keys = active_keys[1 + len(context.state.registry) // NODES_PER_DOWNLOAD :]
        return [item for item in subscribers if item.peer.transport_key not in waiting_keys]

    def _is_voter(self, requester: Requester) -> bool:
        return self._ledger.state.find_node_id(requester.peer.transport_key) in self._ledger.state.registry

    def _is_deferred(self, requester: Requester) -> bool:
        """A pause may be only a slow epoch, so its renewals serve only nodes that can end it."""
        is_paused = self._budget.is_idle() and not self._context.state.is_finished
        return is_paused and not self._is_voter(requester)

    def _may_preempt(self, requester: Requester) -> bool:
        """Return whether the next batch is guaranteed, and so need not wait for the exchange to leave idle time."""
        if self._context.clock.time() < self._next_preemption_time:
            return False
        guaranteed_bytes = self._queue.get_guaranteed_share(requester) * self._context.plan.traffic_cap_bytes
        return self._budget.charged_bytes + MIN_BATCH_SHARE * get_batch_bytes(self._context.plan) <= guaranteed_bytes

    def _is_starved(self, requester: Requester) -> bool:
        """Votes alone can fill the uplinks of a small mesh. A download then ends only if its batches delay them."""
        is_small_mesh = len(self._context.state.registry) < NODES_PER_DOWNLOAD
        return is_small_mesh and self._queue.get_guaranteed_share(requester) >= MAX_GUARANTEED_SHARE

    def _charge_bytes(self, requester: Requester, byte_count: int, is_preempting: bool = False) -> None:
        self._budget.charge_bytes(byte_count)
        uses_allowance = is_preempting and not (
            requester.subscription.is_repair or self._queue.is_catching_up(requester)
        )
        self._queue.charge_bytes(requester.peer.transport_key, byte_count, uses_allowance)

    def _schedule_offer(self, round_count: float) -> None:
        self._timers.schedule("offer", round_count * get_round_seconds(self._context), self._send_offer)

    def _send_offer(self) -> None:
        context, now = self._context, self._context.clock.time()
        if not (subscribers := self._queue.list_subscribers()):
            return
        self._schedule_offer(CHECK_INTERVAL)
        subscribers = self._limit_concurrent_downloads(subscribers)
        requester = next(
            (item for item in subscribers if item.next_offer_time <= now and self._get_offer_bytes(item)), None
        )
        if requester is None:
            return
        byte_count = self._get_offer_bytes(requester)
        requester.offered_bytes = byte_count
        requester.next_offer_time = now + OFFER_RETRY_INTERVAL * get_round_seconds(context)
        requester.unanswered_count += 1
        requester.is_subscribed = requester.unanswered_count < MAX_UNANSWERED_OFFERS and not requester.is_referred
        self._charge_bytes(requester, OFFER_BYTES)
        context.send_to_peer(requester.peer, BatchOffer(byte_count))

    def _get_offer_bytes(self, requester: Requester) -> int:
        context, transport = self._context, self._context.transport
        is_behind = self._budget.is_lagging or self._ledger.certified_epoch > context.state.epoch
        is_far_behind = self._ledger.reported_epoch > context.state.epoch + MAX_URGENT_LAG_EPOCHS
        if is_far_behind or (is_behind and not self._budget.is_idle()):
            return 0  # A node that is behind needs its traffic to catch up.
        if self._is_deferred(requester):
            return 0
        round_bytes = transport.uplink_bytes_per_second * get_round_seconds(context)
        max_bytes = get_batch_bytes(context.plan)
        min_share = self._queue.get_guaranteed_share(requester)
        is_needed = self._is_voter(requester) and requester.subscription.is_urgent and self._budget.is_stalled()
        if is_needed and not self._queue.count_turns(requester.peer.transport_key):
            min_share = MAX_GUARANTEED_SHARE
        spare_bytes = self._budget.get_spare_bytes(min_share, self._queue.is_catching_up(requester))
        queued_bytes = transport.get_queued_bytes(Priority.PREFETCH)
        byte_count = int(
            min(max_bytes, spare_bytes, max(MIN_BATCH_SHARE * max_bytes, MAX_BATCH_DURATION * round_bytes))
        )
        if self._may_preempt(requester):
            queued_bytes -= byte_count
        is_possible = queued_bytes <= CHECK_INTERVAL * round_bytes / 2 and spare_bytes >= MIN_BATCH_SHARE * max_bytes
        return byte_count if is_possible and self._budget.fits_batch(max_bytes) else 0

    def _read_blobs(self, request: BatchRequest, byte_count: int) -> list[bytes | None]:
        """Return the first requested blob, and as many further ones as fit into `byte_count`."""
        keys: tuple[BlobKey, ...] = request.keys
        if request.index_digest:
            index_blob = self._archive.store.read_blob(request.index_digest)
            children: dict[BlobKey, bytes] = dict(enumerate(parse_index_blob(index_blob)[1])) if index_blob else {}
            keys = tuple(children.get(key, b"") for key in keys)
        blobs: list[bytes | None] = []
        for key in keys:
            blob = read_served_blob(self._archive, key)
            data = None if blob is None else compress_blob(blob)
            byte_count -= len(data or b"")
            if byte_count < 0 and blobs:
                break
            blobs.append(data)
        return blobs

    def _select_contact(self) -> Contact | None:
        key, address = self._context.get_peer(self._context.random.choice(self._context.state.assignments[-1].relays))
        return Contact(key, address) if address else None
