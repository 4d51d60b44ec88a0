"""Chain facts for the stand-in and for the 1.3B run, and the planner's sums. `python -m experiments.overlay.plans`."""

import bisect
import math
from typing import Final, NamedTuple

from experiments.overlay.byte_table import ByteTable
from experiments.overlay.facts import HEADER_BYTES, ChainFacts
from loom_mesh.chain.planner import ExchangePlan
from loom_mesh.chain.topology import Topology

# At 4,000 nodes with 30% churn an hour. Operations grow with the registry; the downloads per serving node do not.
OPERATION_BYTES_PER_SECOND: Final = 80
CATCH_UP_BYTES_PER_SECOND: Final = 215
PLANNED_EPOCH_SECONDS: Final = 25
BASE_BODY_BYTES: Final = 900  # The attendance, receipts and evidence of one block.


class Shape(NamedTuple):
    group_count: int
    slice_count: int
    row_count: int
    threshold: int


class Run(NamedTuple):
    cap_bytes: int
    uplink_bytes_per_second: int
    payload_bytes: int
    shapes: dict[int, Shape]  # By node count, as the planner of release 0.3.0 selects them for `payload_bytes`.


STAND_IN: Final = Run(
    81_356,
    1956,
    8000,
    {
        16: Shape(2, 3, 0, 4),
        64: Shape(3, 2, 0, 11),
        512: Shape(12, 6, 1, 23),
        1000: Shape(21, 3, 5, 25),
        4000: Shape(64, 5, 7, 30),
    },
)
LARGE_RUN: Final = Run(
    104_865_628,
    2_500_000,
    5_008_000,
    {16: Shape(2, 12, 0, 4), 64: Shape(3, 8, 0, 11), 512: Shape(12, 11, 1, 23), 4000: Shape(64, 14, 8, 30)},
)


def create_facts(run: Run, node_count: int, payload_bytes: int, datagram_bytes: int = 1280) -> ChainFacts:
    """A `datagram_bytes` under 1280 adds the headers of the further fragments."""
    group_count, slice_count, row_count, threshold = run.shapes[node_count]
    slice_count = max(2, min(slice_count, math.ceil(slice_count * payload_bytes / run.payload_bytes)))
    sizes = ExchangePlan(Topology(group_count, slice_count, row_count), payload_bytes).part_bytes
    download_factor = run.cap_bytes / STAND_IN.cap_bytes
    return ChainFacts(
        node_count=node_count,
        group_count=group_count,
        slice_count=slice_count,
        row_count=row_count,
        part_bytes=tuple(
            size + 4 + HEADER_BYTES * (math.ceil(size / datagram_bytes) - math.ceil(size / 1280)) for size in sizes
        ),
        threshold=threshold,
        cap_bytes=run.cap_bytes,
        uplink_bytes_per_second=run.uplink_bytes_per_second,
        body_bytes=BASE_BODY_BYTES + OPERATION_BYTES_PER_SECOND * PLANNED_EPOCH_SECONDS * node_count // 4000,
        catch_up_bytes=int(CATCH_UP_BYTES_PER_SECOND * PLANNED_EPOCH_SECONDS * download_factor),
    )


def find_max_payload_bytes(run: Run, node_count: int) -> int:
    """Return the largest payload for which the worst role fits the cap, in the shape of the default payload."""

    def exceeds_cap(payload_bytes: int) -> bool:
        return ByteTable(create_facts(run, node_count, payload_bytes)).find_worst_role().total_bytes > run.cap_bytes

    return bisect.bisect_left(range(run.cap_bytes), True, key=exceeds_cap) - 1


def main() -> None:
    for run in (STAND_IN, LARGE_RUN):
        for node_count in run.shapes:
            table = ByteTable(create_facts(run, node_count, run.payload_bytes))
            print(f"cap_bytes={run.cap_bytes} {node_count=} max_payload={find_max_payload_bytes(run, node_count)}")
            for role in map(table.sum_role, table.list_roles()):
                print(f"  {role.name:68} {role.total_bytes:9} reserve={role.reserve_bytes} {role.class_bytes}")


if __name__ == "__main__":
    main()
