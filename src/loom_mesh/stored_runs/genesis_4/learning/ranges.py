"""Range checks for the settings of the model and of training."""

from collections.abc import Mapping


def check_ranges(settings: object, inclusive_ranges: Mapping[str, tuple[float, float]]) -> None:
    for name, (minimum, maximum) in inclusive_ranges.items():
        value = getattr(settings, name)
        if not minimum <= value <= maximum:
            raise ValueError(f"{name}={value} must be between {minimum} and {maximum}")
