"""The commit certificates that peers have sent for epochs beyond the open one. They show that this node is behind."""

from dataclasses import dataclass

from loom_mesh.chain.state import ChainState
from loom_mesh.overlay.effects import Effect


@dataclass(frozen=True)
class LaterCommitReceived(Effect):
    """Its certificate cannot be verified yet. A sender whose `digest` proves false is not trusted again."""

    sender: int
    epoch: int
    digest: bytes


class LaterCommits:
    def __init__(self) -> None:
        self._digests: dict[tuple[int, int], bytes] = {}  # The claimed block hashes, by sender and epoch.
        self._forgers: set[int] = set()

    def record_commit(self, effect: LaterCommitReceived) -> None:
        self._digests.setdefault((effect.sender, effect.epoch), effect.digest)

    def has_commit_after(self, epoch: int) -> bool:
        return any(other > epoch and sender not in self._forgers for sender, other in self._digests)

    def handle_finalization(self, state: ChainState) -> None:
        items = self._digests.items()
        self._forgers.update(
            sender for (sender, epoch), digest in items if epoch == state.epoch and digest != state.block_hash
        )
        self._digests = {(sender, epoch): digest for (sender, epoch), digest in items if epoch > state.epoch}
