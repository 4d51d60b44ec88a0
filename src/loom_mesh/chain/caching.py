"""A transition copies its state many times, and each copy loses the cached properties although its fields stay."""

import functools
import operator
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")


def cache_latest_call(function: Callable[[*Arguments], Result]) -> Callable[[*Arguments], Result]:
    """Reuse the latest result for the same immutable objects. Unlike `functools.lru_cache`, it hashes nothing."""
    latest: tuple[tuple[*Arguments], Result] | None = None

    @functools.wraps(function)
    def call_function(*arguments: *Arguments) -> Result:
        nonlocal latest
        call = latest  # Another thread may replace it.
        if call is None or any(map(operator.is_not, call[0], arguments)):
            call = latest = arguments, function(*arguments)
        return call[1]

    return call_function
