"""A transition copies its state many times, and each copy loses the cached properties although its fields stay."""

import functools
import itertools
import operator
from collections.abc import Callable, Sequence
from typing import Any, TypeVar, TypeVarTuple

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")


def list_changed_indices(previous: Sequence[object], current: Sequence[object]) -> list[int]:
    """Return the indices at which `current` holds another object than `previous`, or is longer."""
    is_changed = map(operator.is_not, current, previous)
    changed = [] if current is previous else itertools.compress(itertools.count(), is_changed)
    return [*changed, *range(len(previous), len(current))]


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


def cache_recent_calls(max_count: int) -> Callable[[Callable[[*Arguments], Result]], Callable[[*Arguments], Result]]:
    """Like `functools.lru_cache`, but arguments compare by identity, so that long tuples need no hashing."""

    def decorate_function(function: Callable[[*Arguments], Result]) -> Callable[[*Arguments], Result]:
        @functools.lru_cache(max_count)
        def compute_result(key: _IdentityKey) -> Result:
            return function(*key.arguments)

        @functools.wraps(function)
        def call_function(*arguments: *Arguments) -> Result:
            return compute_result(_IdentityKey(arguments))

        return call_function

    return decorate_function


class _IdentityKey:
    """It keeps `arguments` alive, so their ids stay unique."""

    def __init__(self, arguments: tuple[Any, ...]) -> None:
        self.arguments, self._ids = arguments, tuple(map(id, arguments))

    def __hash__(self) -> int:
        return hash(self._ids)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _IdentityKey) and self._ids == other._ids
