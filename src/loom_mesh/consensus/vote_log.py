"""What a node must remember of its votes across a restart."""

from loom_mesh.chain.records import Certificate, Record
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND as VIEWS_PER_ROUND
from loom_mesh.network.messages import LoggedViews


class VoteLog(Record, frozen=True):
    """Synced before any proposal or vote that depends on it is sent."""

    epoch: int
    timeout_certificate: Certificate | None = None
    lock: Certificate | None = None
    prepared_view: int = -1
    prepared_digest: bytes = b""
    proposed_view: int = -1
    template_epoch: int = 0  # The latest for which this node has signed a template.

    @property
    def lock_view(self) -> int:
        return self.lock.topic.index if self.lock else -1

    @property
    def view(self) -> int:
        """The earliest view in which the node may still vote."""
        first_view = self.timeout_certificate.topic.index + 1 if self.timeout_certificate else 0
        return max(first_view, self.lock_view, self.prepared_view)

    @property
    def last_view(self) -> int:
        """The last view of the current round."""
        return self.view - self.view % VIEWS_PER_ROUND + VIEWS_PER_ROUND - 1

    @property
    def logged_views(self) -> LoggedViews:
        return LoggedViews(self.epoch, self.proposed_view, self.prepared_view, self.lock_view, self.template_epoch)

    def permits_block(self, digest: bytes) -> bool:
        return self.lock is None or self.lock.digest == digest
