"""Settings of `simulate.py`. journal/transform-coding.md gives the effect of each."""

from types import SimpleNamespace

BLOCK_COUNTS = {"embedding": 1, "query_key_value": 3, "attention_output": 1, "gate_up": 2, "down": 1, "head": 1}
DEFAULTS = {
    # The run. `data` is "synthetic", or "code" for $CORPUS_DIRECTORY. The paths are of weight files.
    "data": "code", "seed": 1, "group_count": 2, "pipeline_depth": 1, "epoch_count": 3, "input_path": "",
    "output_path": "", "verbose": 0,
    # Local steps. `optimizer` is "adam", "muon" (with `iterations`) or "sgd" (with `sgd_power`).
    "optimizer": "adam", "iterations": 4, "sgd_power": 0, "momentum": 0.6, "nesterov": 0, "step_count": 128,
    "batch_size": 8, "rate": 0.007, "final_rate": 0.1, "cooldown": 1, "shrink": 0,
    # Relative rates by role, and rates of the unquantized gains.
    "embedding": 5, "query_key_value": 0.6, "attention_output": 0.5, "gate_up": 1, "down": 0.6, "head": 0.8,
    "row_rate": 0, "column_rate": 0, "history_rate": 0,
    # Bases. `neuron_basis` is 1 for the standard basis on the hidden sides, and 2 for it on all sides.
    "rank": 80, "hidden_rank": 160, "neuron_basis": 0, "disjoint": 0, "input_power": 0.25, "output_power": 0.25,
    "damping": 0.1, "calibration": 16, "covariance_decay": 0, "power_iterations": 0,
    # Coding. `kilobytes` is per sketch, and 0 disables it. A positive `channel` models a vector quantizer.
    "kilobytes": 16, "channel": 0, "rounding": 0.35, "rate_weight": 0, "gain": 1.15, "phases": 1, "first_phase": 0,
    "distortion_power": 0.33, "distortion_damping": 0.05, "block_power": 0.25,
    "split": "none",  # Or "entries" or "blocks".
    # Quantization-aware training.
    # `qat_method` is "none", "straight_through", "prune", "proximal", "freeze" or "freeze_curvature".
    "qat_method": "straight_through", "qat_start": 0.05, "qat_end": 0.5, "qat_strength": 1, "qat_interval": 4,
    "soft_quantizer": 1, "proximal_weight": 0, "hysteresis": 0,
    # Error feedback and the outer step. `warm_start` trains from the residual, which the protocol does not allow.
    "residual": 0, "residual_tilt": 0, "warm_start": 0, "outer_rate": 1.2, "outer_tilt": 0, "outer_momentum": 0,
    "look_ahead": 0, "weight_decay": 0, "overlap": 0.35, "overlap_tilt": 0, "extrapolation": 0,
    # Changes to the initial gate weights.
    "gate_bias": 0, "gate_scale": 1,
}  # fmt: skip
DEFAULTS |= {f"{role}.{field}": 1 for role in BLOCK_COUNTS for field in ("precision", "initial")}


def parse_settings(terms, epoch):
    values = DEFAULTS | dict(term.split("=") for term in terms)
    if values.keys() != DEFAULTS.keys():
        raise SystemExit(f"unknown settings {values.keys() - DEFAULTS.keys()}")
    for name, text in values.items():
        if isinstance(text, str) and not isinstance(DEFAULTS[name], str):
            entries = text.split("/")
            first, _, last = entries[min(epoch, len(entries)) - 1].partition("~")
            value = float(first)
            if last:
                value *= (float(last) / value) ** ((epoch - len(entries)) / (int(values["epoch_count"]) - len(entries)))
            values[name] = round(value) if value.is_integer() or name in ("step_count", "batch_size") else value
    return SimpleNamespace(**values)
