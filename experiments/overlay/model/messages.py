"""The messages of the model. README.md gives their fields in the product."""

from experiments.overlay.layout import VoteRange
from experiments.overlay.model.items import Topic


class Message:
    pass


class Grant(Message):
    """Only a credit header."""


class Probe(Message):
    def __init__(self, byte_count: int, urgency: int) -> None:
        self.byte_count, self.urgency = byte_count, urgency


class Status(Message):
    def __init__(self) -> None:
        self.masks: list[tuple[int, int]] = []  # Each epoch with all its items that the sender offers or holds.
        self.requests: list[tuple[int, int]] = []  # Each epoch with an item's bit.
        self.refusals: list[tuple[int, int]] = []
        self.missing_inputs: list[tuple[int, int]] = []  # Each epoch with a mask.
        self.needs_masks = False  # The sender is overdue, so the receiver repeats its announcements.


class Item(Message):
    def __init__(self, epoch: int, bit: int) -> None:
        self.epoch, self.bit = epoch, bit


class Contribution(Message):
    def __init__(self, vote_range: VoteRange, topic: Topic, child: int, signers: int, is_repeated: bool) -> None:
        self.vote_range, self.topic, self.child, self.signers = vote_range, topic, child, signers
        self.is_repeated = is_repeated


class Attestation(Message):
    def __init__(self, topic: Topic, group: int) -> None:
        self.topic, self.group = topic, group


class Contact(Message):
    """Opens a path, and an edge on `channel`. `step` counts the lookup, its forwarded copy, and the two replies."""

    def __init__(self, origin: int, target: int, channel: int, vote_range: VoteRange | None, step: int) -> None:
        self.origin, self.target, self.channel, self.vote_range, self.step = origin, target, channel, vote_range, step
