"""Keeps the stored ledger up with the mesh's by polling, and decides when the node has caught up.

Entries are verified and stored ahead of their slices, because the chain state does not depend on the weights.
"""

from collections.abc import Callable, Sequence

from loom_mesh.chain.genesis import Ticket
from loom_mesh.chain.records import LedgerEntry, hash_block
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import ChainError
from loom_mesh.gossip.context import NodeContext
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Poll, PollReply
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.peers import PeerSelector

CONFIRMATION_COUNT = 3


class UntrustedChainError(ValueError):
    """Peers served a certified chain that contradicts the ticket."""


class Ledger:
    def __init__(
        self,
        context: NodeContext,
        archive: Archive,
        ticket: Ticket | None,
        bootstrap_peers: Sequence[Peer],
        inspect_entry: Callable[[ChainState, LedgerEntry], None],
    ) -> None:
        """`inspect_entry` sees each verified entry, with its parent state, before it is stored."""
        self._context, self._archive, self._ticket, self._inspect_entry = context, archive, ticket, inspect_entry
        self._peers = PeerSelector(context.key.transport_key, bootstrap_peers, context.random)
        self.state = context.state
        self.reported_epoch = 0  # The latest finalized epoch according to peers. It is not verified.
        self._confirmations: dict[bytes, None] = {}
        self._polled_keys: dict[bytes, None] = {}
        self.request_confirmations()
        try:
            while self.state.epoch < archive.read_latest_epoch():
                self.state = context.rules.apply_entry(self.state, archive.read_entry(self.state.epoch + 1))
        except ChainError:
            pass  # The entries from the corrupt one on are fetched again.

    def request_confirmations(self) -> None:
        """Forget the evidence that this ledger is current."""
        self._nonce = self._context.random.randrange(2**16)
        self._confirmations.clear()
        self.is_caught_up = False

    def select_peer(self) -> Peer | None:
        return self._peers.select_peer(self.state, self.is_caught_up)

    def send_poll(self, peer: Peer | None, view: int = 0, has_proposal: bool = False, lock_view: int = -1) -> None:
        context = self._context
        if peer:
            self._polled_keys = dict.fromkeys([*self._polled_keys, peer.transport_key][-64:])
            context.transport.expect_bytes(peer.transport_key, 2 * context.plan.chunk_bytes + context.plan.body_bytes)
            poll = Poll(self._nonce, self.state.epoch, view, has_proposal, lock_view)
            context.send_to_peer(peer, poll)
        self._count_confirmations()

    def append_entry(self, entry: LedgerEntry) -> None:
        """Store the verified successor of the latest entry. Raises StorageError."""
        ticket, epoch = self._ticket, entry.block.epoch
        if ticket and epoch == ticket.trusted_epoch and hash_block(entry.block) != ticket.trusted_hash:
            raise UntrustedChainError(
                f"epoch {epoch} has hash {hash_block(entry.block).hex()}, but the ticket has "
                f"{ticket.trusted_hash.hex()}; move the store away and join again through another peer"
            )
        self._inspect_entry(self.state, entry)
        state = self._context.rules.apply_entry(self.state, entry)
        self._archive.append_entry(entry, state)
        self.state = state

    def handle_reply(self, peer: Peer, reply: PollReply, certified_epoch: int) -> bool:
        """Return whether the ledger grew. A peer that is one epoch ahead sends its certificate before the reply."""
        previous_epoch = self.state.epoch
        try:
            for entry in reply.entries:
                if entry.block.epoch > self.state.epoch:
                    self._context.rules.verify_entry(self.state, entry)
                    self.append_entry(entry)
        except ChainError:
            pass
        except StorageError as error:
            self._context.report_storage_error(error)
        if self.state.epoch > previous_epoch:
            self._peers.record_response(peer)
            self.reported_epoch = reply.latest_epoch
            self.request_confirmations()
        elif (
            reply.nonce == self._nonce
            and peer.transport_key in self._polled_keys
            and self.state.find_node_id(peer.transport_key) in self.state.registry
        ):
            if reply.latest_epoch > certified_epoch + 1 and self._confirmations:
                # Each claim of a longer chain cancels one confirmation, so that the majority's answer prevails.
                self._confirmations.popitem()
            elif self.state.epoch - 1 <= reply.latest_epoch <= certified_epoch:
                self._confirmations[peer.transport_key] = None
                self.reported_epoch = certified_epoch
                self._count_confirmations()
        return self.state.epoch > previous_epoch

    def _count_confirmations(self) -> None:
        state = self.state
        peer_count = len(set(state.assignments[-1].relays) - {self._context.node_id})
        needed = min(CONFIRMATION_COUNT, compute_quorum(len(state.registry)) - 1, (peer_count + 1) // 2)
        if len(self._confirmations) >= needed and not (self._ticket and state.epoch + 1 < self._ticket.trusted_epoch):
            self.is_caught_up = True
