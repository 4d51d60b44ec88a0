"""Passes each effect that concerns another state machine to the components that have subscribed to its type."""

from collections.abc import Callable
from typing import Any, TypeVar

from loom_mesh.overlay.effects import Effect

RoutedEffect = TypeVar("RoutedEffect", bound=Effect)


class EffectRouter:
    def __init__(self) -> None:
        self._handlers: dict[type[Effect], list[Callable[[Any], object]]] = {}

    def subscribe(self, effect_type: type[RoutedEffect], handler: Callable[[RoutedEffect], object]) -> None:
        """The handlers of one `effect_type` run in the order of their subscription."""
        self._handlers.setdefault(effect_type, []).append(handler)

    def route_effect(self, effect: Effect) -> None:
        if type(effect) not in self._handlers:
            raise TypeError(f"no component has subscribed to {effect=}")
        for handler in self._handlers[type(effect)]:
            handler(effect)
