"""Divides the replay of a chain among machines: by era, and within an era by group."""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple


class Share(NamedTuple):
    epochs: range  # Whole eras.
    machines: list[int]  # The first one compares the updates that they replay with the chain.


def divide_replay(era_starts: Sequence[int], last_epoch: int, machines: Sequence[int]) -> list[Share]:
    """Cover the chain with disjoint teams of `machines`. If there are enough, machine 0 stays free for the report."""
    machines = [machine for machine in machines if machine or len(machines) <= len(era_starts)] or machines
    if not (last_epoch and machines):
        return []
    starts = era_starts[:: math.ceil(len(era_starts) / len(machines))]
    shares = [Share(range(*bounds), []) for bounds in itertools.pairwise([*starts, last_epoch + 1])]
    for machine in machines:
        neediest = min(shares, key=lambda share: len(share.machines) / len(share.epochs))
        neediest.machines.append(machine)
    return shares
