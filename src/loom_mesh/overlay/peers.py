"""How a mechanism names the peers whose paths the transport keeps open, and learns of their restarts."""

from collections.abc import Sequence
from dataclasses import dataclass

from loom_mesh.network.interface import Peer
from loom_mesh.overlay.effects import Effect


@dataclass(frozen=True)
class DeclarePeers(Effect):
    """Replaces the previous declaration of `mechanism`. A path that no declaration names expires when it is idle."""

    mechanism: str
    current: Sequence[int]  # Node ids. Their paths open in this order.
    upcoming: Sequence[int] = ()  # Their paths open at random times before `upcoming_epoch`, from spare bytes.
    upcoming_epoch: int = 0


@dataclass(frozen=True)
class PeerRestarted(Effect):
    """A handshake has shown a new process of `peer`, which knows nothing that this node has sent to the old one."""

    peer: Peer
