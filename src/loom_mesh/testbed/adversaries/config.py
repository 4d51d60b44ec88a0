"""The settings of a hostile node."""

from typing import Annotated

from msgspec import Meta, Struct

from loom_mesh.chain.beacon import draw_integer

ACTIVITY_RESOLUTION = 10**6


class AdversaryConfig(Struct, frozen=True, forbid_unknown_fields=True):
    behaviors: tuple[str, ...] = ("forge",)  # The node runs all of them.
    seed: int = 0  # Nodes with one seed forge the same bytes and are active in the same epochs.
    start_epoch: Annotated[int, Meta(ge=0)] = 1
    active_fraction: Annotated[float, Meta(ge=0, le=1)] = 1.0  # Share of the epochs in which the node deviates.
    colluder_names: tuple[str, ...] = ()  # Nodes that censorship spares.

    def is_active(self, epoch: int) -> bool:
        draw = draw_integer(ACTIVITY_RESOLUTION, "activity", self.seed, epoch) / ACTIVITY_RESOLUTION
        return epoch >= self.start_epoch and draw < self.active_fraction
