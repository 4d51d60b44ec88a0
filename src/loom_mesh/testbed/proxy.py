"""Overrides single methods of a node's components."""

from typing import Any, TypeVar, cast

Target = TypeVar("Target")


class _Proxy:
    def __init__(self, target: object, overrides: dict[str, object]) -> None:
        self.__dict__.update(overrides, _target=target)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._target, name)


def create_proxy(target: Target, **overrides: object) -> Target:
    """Return an object that forwards every attribute but `overrides` to `target`."""
    return cast(Target, _Proxy(target, overrides))
