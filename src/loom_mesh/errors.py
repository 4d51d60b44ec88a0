"""The errors that the live chain and the readers of stored runs share."""


class ChainError(ValueError):
    """A record of the chain is invalid or missing."""

    def __init__(self, epoch: int, reason: str) -> None:
        super().__init__(epoch, reason)
        self.epoch, self.reason = epoch, reason

    def __str__(self) -> str:
        return f"epoch {self.epoch}: {self.reason}"


class ForkError(ChainError):
    """Quorums have certified two histories."""


class MissingRecordError(ChainError):
    """An entry or a state is not stored, or is corrupt."""


class CorruptRecordError(ChainError):
    """A record that belongs to no epoch is damaged, and no default can stand for it."""

    def __str__(self) -> str:
        return self.reason


class MissingBlobError(ChainError):
    digest: bytes


class UnsupportedReadError(ValueError):
    """The format of the run has no such record."""
