"""The settings and the result of one baseline run."""

from typing import Literal

import msgspec


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    method: Literal["single", "sparseloco", "powersgd"]
    dataset: Literal["synthetic_tune", "synthetic_report", "code_tune", "code_report"]
    mebitoken_count: float  # Per peer, in units of 2**20 tokens.
    seed: int = 0
    validation_sequence_count: int = 2048
    tokens_per_second: int = 256  # Of one peer. With `round_step_count`, it sets the bytes that a round may upload.

    # The inner optimizer, with a linear warm-up and a linear cooldown to zero.
    optimizer: Literal["soap", "muon"] = "soap"
    sequence_count: int = 24  # Per step and peer.
    learning_rate: float = 0.0013
    momentum: float = 0.87
    weight_decay: float = 0.25
    warmup_share: float = 0.02
    cooldown_share: float = 0.8
    basis_interval: int = 20  # SOAP: steps between two eigendecompositions.
    damping_variance: float = 1e12  # SOAP: relative variance above which steps approach Newton's scaling.

    # The exchange.
    peer_count: int = 1
    round_step_count: int = 1
    outer_learning_rate: float = 1.0
    residual_decay: float = 1.0
    # Train the next round while this round's messages are in flight, and apply them one round late.
    has_overlap: bool = True
    # A peer starts a round from the shared weights plus this share of its own change that they still lack.
    unmerged_share: float = 0.3
    rank: int = 4  # PowerSGD only.
    # Average with the real hivemind library. Off: with a NumPy port that needs no torch (journal/baselines.md).
    use_hivemind: bool = False


class Record(msgspec.Struct, frozen=True):
    settings: Settings
    validation_loss: float | None  # Of the final shared weights. JSON stores a non-finite loss as null.
    core_seconds: int  # What the run cost to compute; not its simulated time.
