"""The settings and the result of one baseline run."""

from typing import Literal

import msgspec

Speed = Literal["idle", "busy", "pytorch"]  # See STEP_TIMES in cost_model.py.


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    method: Literal["single", "diloco", "sparseloco", "choco", "choco_local", "powersgd", "powersgd_gradients"]
    dataset: Literal["synthetic_tune", "synthetic_report", "code_tune", "code_report"]
    seed: int = 0
    peer_count: int = 1
    round_count: int = 8
    # The run's length, from which the local step count follows: tokens per peer, or else simulated seconds.
    token_count: int = 0
    duration_seconds: float = 0.0
    # The simulated conditions. report.py can retime a finished run under others.
    speed: Speed = "idle"
    node_count: int = 0  # Nodes that must get the checkpoint; those that are not peers relay. 0 adds no such traffic.

    # Start from the mesh's structured weights. Off: from plain random weights, as published (journal/baselines.md).
    structured_initialization: bool = False
    embedding_rate_factor: float = 1.0  # The structured embedding is 50 times larger, and needs a larger rate.

    # AdamW, with a linear warm-up and a linear decay to `final_learning_rate_fraction`.
    sequence_count: int = 4
    learning_rate: float = 0.002
    warmup_fraction: float = 0.1
    decay_fraction: float = 0.9
    final_learning_rate_fraction: float = 0.0
    beta1: float = 0.9
    beta2: float = 0.99
    weight_decay: float = 0.1
    # Above 0, the matrices of the layers take Muon steps whose RMS is this multiple of the learning rate.
    muon_rate_factor: float = 0.0
    muon_momentum: float = 0.9
    muon_balance_rows: bool = False  # As the mesh's `balance_rows`. Off in older stored runs (journal/baselines.md).

    # The exchange. For CHOCO-SGD, `outer_learning_rate` is the consensus step size.
    outer_learning_rate: float = 1.0
    outer_momentum: float = 0.0
    residual_decay: float = 1.0
    value_bits: int = 2
    density: float = 0.0  # Share of the weights in a top-k message; 0 selects the share that saturates the uplink.
    rank: int = 4
    # Train the next round while this round's messages are in flight, and apply them one round late.
    overlap: bool = False
    # A peer starts a round from the shared weights plus this share of its residual and in-flight message.
    unmerged_weight: float = 0.0
    # Average with the real hivemind library. Off: with a NumPy port that needs no torch (journal/baselines.md).
    use_hivemind: bool = False


class Record(msgspec.Struct, frozen=True):
    settings: Settings
    local_step_count: int
    upload_bytes: int  # Per peer and round.
    core_seconds: int  # What the run cost to compute; not its simulated time.
    validation_losses: dict[int, float | None]  # By completed round count. JSON stores a non-finite loss as null.
