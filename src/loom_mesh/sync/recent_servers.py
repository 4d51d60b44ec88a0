"""Keeps the paths to the latest servers open, so that a node which follows the chain by downloads needs no new ones.

A path expires within one slow epoch, a new one costs a public node a lookup, and an overdue window permits few.
"""

from loom_mesh.chain.state import ChainState
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.peers import DeclarePeers
from loom_mesh.sync.peers import insert_bounded

MAX_SERVER_COUNT = 4
RETENTION_EPOCHS = 3


class RecentServers:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._reply_epochs: dict[bytes, int] = {}  # By transport key, the ledger's epoch at its latest reply.

    def record_reply(self, transport_key: bytes, ledger_epoch: int) -> None:
        insert_bounded(self._reply_epochs, transport_key, ledger_epoch, MAX_SERVER_COUNT)

    def declare_peers(self, tip: ChainState, ledger_epoch: int) -> None:
        if items := self._reply_epochs.items():
            self._reply_epochs = {key: epoch for key, epoch in items if ledger_epoch - epoch <= RETENTION_EPOCHS}
            node_ids = map(tip.find_node_id, self._reply_epochs)
            self._outbox.emit(DeclarePeers("downloads", [node_id for node_id in node_ids if node_id is not None]))

    def sort_sources(self, sources: list[bytes]) -> list[bytes]:
        return list(dict.fromkeys([*reversed(self._reply_epochs), *sources]))
