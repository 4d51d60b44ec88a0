"""The parts of the chain state that hold the audits. `chain.audit_cases` advances them."""

from loom_mesh.chain.records import Mismatch, Record


class AuditCase(Record, frozen=True):
    """One group's updates from `first_epoch` to `epoch`, or one merge. An alarm covers only its `mismatches[0]`."""

    first_epoch: int
    epoch: int
    group: int
    residual_start_epoch: int
    members: tuple[int, ...]
    drawn_nodes: tuple[int, ...] = ()  # The authors of the counted verdicts come first.
    is_jury: bool = False
    threshold: int = 0
    valid_count: int = 0
    mismatches: tuple[Mismatch, ...] = ()  # One for each verdict that reports one.
    accusers: tuple[int, ...] = ()  # The authors of such verdicts, in all draws.
    deadline_epoch: int = 0
    draw_count: int = 0
    first_draw_epoch: int = 0  # The blocks up to it hold the verdicts on all sampled merges of `epochs`.
    merge_role: int = 0  # In the era's topology; 0 in a case of updates.
    merger_count: int = 0  # The first so many `members` can sign the merge.
    signer_count: int = 0  # At least so many of those have, after they had synced its inputs.
    absent_mergers: tuple[int, ...] = ()  # They have stopped since the merge, or have reported a fault of their own.
    unserved_jurors: tuple[int, ...] = ()  # Of the current draw. They have reported missing inputs, and keep fetching.
    is_unserved: bool = False  # A jury's threshold of such reports was reached.
    contradicting_jurors: tuple[int, ...] = ()  # Of the current draw; see `MissingInputs.CONTRADICTED`.

    @property
    def verdict_authors(self) -> tuple[int, ...]:
        return self.drawn_nodes[: self.valid_count + len(self.mismatches)]

    @property
    def present_mergers(self) -> set[int]:
        return set(self.members[: self.merger_count]).difference(self.absent_mergers)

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
    dropped_count: int = 0  # Of merges whose inputs were withheld, or contradict the attested sketches.
    abandoned_count: int = 0  # Of cases that ended without evidence for or against their group.
    abandoned_epochs: tuple[int, ...] = ()  # Of the latest of those.
    sampled_epoch: int = 0  # The latest one from which cases have been drawn.
