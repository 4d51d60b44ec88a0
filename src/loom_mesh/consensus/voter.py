"""The safety rules of HotStuff-2 (Malkhi and Nayak, 2023): what a node may sign in one epoch. No timer affects them.

1. A node casts prepare votes in ascending views, at most one in each, and only if its lock is empty or on that block.
   Its lock is the highest prepare certificate that it has applied.
2. It casts a commit vote only in the view of its lock, and not once it has voted in a later view.
3. After a timeout certificate, it signs nothing in that view or an earlier one.
4. It signs at most one proposal per view, and one template per epoch.
5. Each signature leaves only after the log that records it is synced.

A commit certificate in view v means that more than a third of the registry, all honest, hold a lock of view v or later
before they vote in any later view. By induction every later prepare certificate is on the same block.
"""

import functools
from collections.abc import Callable

from msgspec.structs import replace

from loom_mesh.chain.records import Certificate, Kind, Topic
from loom_mesh.consensus.effects import WriteVoteLog
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.overlay.effects import Outbox


class Voter:
    """The only writer of the vote log. A call that a rule forbids does nothing."""

    def __init__(self, outbox: Outbox, log: VoteLog, send_vote: Callable[[Kind, int, bytes], None]) -> None:
        """`send_vote` receives the kind, view and digest of a vote that may be signed."""
        self._outbox, self._send_vote, self.log = outbox, send_vote, log
        self.may_sign, self.may_commit = False, True

    def is_new_certificate(self, topic: Topic) -> bool:
        first_views = {Kind.PREPARE: self.log.lock_view + 1, Kind.COMMIT: 0, Kind.TIMEOUT: self.log.view}
        return topic.index >= first_views[topic.kind]

    def apply_certificate(self, certificate: Certificate, open_view: int) -> None:
        """The caller has verified `certificate`. The next signature syncs its effect on the log."""
        topic = certificate.topic
        if not self.is_new_certificate(topic):
            return
        if topic.kind == Kind.TIMEOUT:
            self.log = replace(self.log, timeout_certificate=certificate)
        elif topic.kind == Kind.PREPARE:
            self.log = replace(self.log, lock=certificate)
            if topic.index == self.log.view:  # A proposal in the open view would pre-empt the commit votes.
                self.log = replace(self.log, proposed_view=max(self.log.proposed_view, open_view))

    def may_propose(self, view: int) -> bool:
        return self._may_sign_in(view) and self.log.proposed_view < view

    def reserve_proposal(self, view: int, send_proposal: Callable[[], None]) -> None:
        if self.may_propose(view):
            self._write_log(replace(self.log, proposed_view=view), send_proposal)

    def may_sign_template(self, epoch: int) -> bool:
        return self.may_sign and self.log.template_epoch < epoch

    def reserve_template(self, epoch: int, send_template: Callable[[], None]) -> None:
        if self.may_sign_template(epoch):
            self._write_log(replace(self.log, template_epoch=epoch), send_template)

    def cast_prepare_vote(self, view: int, digest: bytes) -> None:
        """The block's data is verified and synced. The same vote can be repeated."""
        log = self.log
        if (
            self._may_sign_in(view)
            and log.permits_block(digest)
            and (log.prepared_view < view or log.prepared_digest == digest)
        ):
            send_vote = functools.partial(self._send_vote, Kind.PREPARE, view, digest)
            self._write_log(replace(log, prepared_view=view, prepared_digest=digest), send_vote)

    def cast_commit_vote(self, view: int, digest: bytes) -> None:
        log = self.log
        if self.may_commit and self._may_sign_in(view) and log.lock_view == view and log.permits_block(digest):
            self._write_log(log, functools.partial(self._send_vote, Kind.COMMIT, view, digest))

    def _may_sign_in(self, view: int) -> bool:
        return self.may_sign and self.log.view <= view

    def _write_log(self, log: VoteLog, on_synced: Callable[[], None]) -> None:
        self.log = log
        self._outbox.emit(WriteVoteLog(log, on_synced))
