"""What both sides of a bulk transfer share.

A node subscribes to many servers. A server offers a batch whenever it has an idle uplink and spare traffic, and only
then does the subscriber choose the blobs. No blob therefore waits at a server that cannot send it.
"""

from typing import TypeVar

from loom_mesh.chain.planner import Plan
from loom_mesh.gossip.context import NodeContext

MAX_SERVER_COUNT = 128  # Per subscriber.
MIN_ROUND_SECONDS = 2.0
SUBSCRIPTION_ROUNDS = 4  # A subscription without an offer is renewed after this time.
BATCH_FRAMING_BYTES = 200

Key = TypeVar("Key")
Value = TypeVar("Value")


def get_max_round_seconds(plan: Plan) -> float:
    return max(MIN_ROUND_SECONDS, plan.nominal_epoch_seconds)


def get_round_seconds(context: NodeContext) -> float:
    """Return the unit of catch-up timeouts. The plan bounds it, because a node that is behind measures no latency."""
    return max(MIN_ROUND_SECONDS, min(context.timing.latency_seconds, context.plan.nominal_epoch_seconds))


def get_batch_bytes(plan: Plan) -> int:
    """Return the limit on the blobs of one reply, unless it holds a single ledger entry."""
    return max(plan.delta_part_bytes, plan.chunk_bytes) + 1


def insert_bounded(table: dict[Key, Value], key: Key, value: Value, max_count: int) -> None:
    """Make `key` the newest entry of `table`, and evict the oldest one beyond `max_count`."""
    table.pop(key, None)
    table[key] = value
    if len(table) > max_count:
        del table[next(iter(table))]
