"""The parts of the chain state that hold the audits. `chain.audit_cases` advances them."""

from loom_mesh.stored_runs.genesis_5.chain.records import Mismatch, Record


class AuditCase(Record, frozen=True):
    """One group's updates from `first_epoch` to `epoch`, or one merge. An alarm covers only its `mismatches[0]`."""

    first_epoch: int
    epoch: int
    group: int
    residual_start_epoch: int
    members: tuple[int, ...]
    drawn_nodes: tuple[int, ...] = ()  # Of the current draw. The authors of its verdicts come first.
    is_jury: bool = False
    threshold: int = 0
    valid_count: int = 0
    mismatches: tuple[Mismatch, ...] = ()  # One for each verdict that reports one.
    accusers: tuple[int, ...] = ()  # The authors of such verdicts, in all draws.
    deadline_epoch: int = 0
    draw_count: int = 0
    first_draw_epoch: int = 0  # The blocks up to it hold the verdicts on all sampled merges of `epochs`.
    merge_role: int = 0  # In the era's topology; 0 in a case of updates.
    # The first so many `members` can hold the inputs of the merge. The others are newcomers.
    merger_count: int = 0  # Reset to 0 if at most a third of them remain when the first jury is drawn.

    @property
    def verdict_authors(self) -> tuple[int, ...]:
        return self.drawn_nodes[: self.valid_count + len(self.mismatches)]

    @property
    def auditors(self) -> tuple[int, ...]:
        """The drawn nodes that have given no verdict yet."""
        return self.drawn_nodes[len(self.verdict_authors) :]

    @property
    def role(self) -> int:
        return self.merge_role or self.group

    @property
    def epochs(self) -> range:
        return range(self.first_epoch, self.epoch + 1)


class AuditState(Record, frozen=True):
    pending: tuple[AuditCase, ...] = ()
    alarms: tuple[AuditCase, ...] = ()  # Merged updates that a jury found invalid.
    passed_count: int = 0
    dropped_count: int = 0
    abandoned_epochs: tuple[int, ...] = ()  # Of the latest merges without a verdict whose mergers left before a jury.
    sampled_epoch: int = 0  # The latest one from which cases have been drawn.
