"""Asks the likely holders of several segments at once which entries they have, so that lost ones need no timeout."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import CustodyQuery
from loom_mesh.overlay.effects import Outbox
from loom_mesh.sync.history.inventory import EpochSet, build_epoch_mask

MAX_SURVEYED_PEER_COUNT = 24


class EntrySurvey:
    def __init__(self, outbox: Outbox, segments: Iterable[tuple[range, Sequence[bytes]]] = ()) -> None:
        """`segments` pairs epochs with their witnesses. A report has room for `MAX_EPOCH_RANGE_COUNT` segments."""
        self._queried: defaultdict[bytes, int] = defaultdict(int)  # By peer, a mask of entries.
        self._held: dict[bytes, int] = {}
        for epochs, witnesses in segments:
            if len(self._queried.keys() | witnesses) <= MAX_SURVEYED_PEER_COUNT:
                for peer in witnesses:
                    self._queried[peer] |= build_epoch_mask(epochs)
        for peer, mask in self._queried.items():
            query = CustodyQuery(False, *EpochSet(entries=mask).encode_ranges())
            outbox.send_to_peer(Peer(peer), query, TrafficAccount.MEMBERSHIP)

    def handle_report(self, peer: bytes, held: EpochSet) -> None:
        if peer in self._queried:
            self._held[peer] = self._held.get(peer, 0) | held.entries

    def is_entry_lost(self, epoch: int) -> bool:
        """Return whether over two thirds of the witnesses of `epoch` have answered, and none holds it."""
        witnesses = [peer for peer, mask in self._queried.items() if mask >> epoch & 1]
        answers = [self._held[peer] >> epoch & 1 for peer in witnesses if peer in self._held]
        return 3 * len(answers) > 2 * len(witnesses) and not any(answers)
