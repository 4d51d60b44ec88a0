"""Checks the floating-point mode, which any library in the process can change for a thread at any time."""

import sys
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


class FloatModeError(ValueError):
    """A thread does not compute as the arithmetic specification requires."""


def check_float_mode() -> None:
    """Raise FloatModeError unless the calling thread keeps subnormal numbers and rounds to nearest."""
    min_normal, epsilon = sys.float_info.min, sys.float_info.epsilon
    keeps_subnormals = min_normal / 2 * 2 == min_normal
    rounds_to_nearest = (1 + 0.25 * epsilon, 1 + 0.75 * epsilon) == (1, 1 + epsilon)
    if not (keeps_subnormals and rounds_to_nearest):
        raise FloatModeError(
            f"a library has changed the floating-point mode ({keeps_subnormals=}, {rounds_to_nearest=}), so other "
            "nodes would reject this node's results; remove preloaded libraries and those built with -ffast-math"
        )


def call_in_checked_mode(function: Callable[[], Result]) -> Result:
    check_float_mode()
    result = function()
    check_float_mode()
    return result
