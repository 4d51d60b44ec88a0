"""The overlay on which short, self-verifying messages are flooded.

Relays form a generalized de Bruijn graph of degree 3, in an order that the beacon draws for each epoch. Every other
member is a leaf of three relays. Each node thus sends and receives a constant number of copies, and misses a message
only if its three sources are silent.
"""

from collections.abc import Sequence

DEGREE = 3


def list_neighbors(members: Sequence[int], relays: Sequence[int], node_id: int | None) -> tuple[list[int], list[int]]:
    """Return the nodes that `node_id` forwards to and, if it is no relay, the relays that forward to it."""
    relay_set, count = set(relays), len(relays)
    leaves = [member for member in members if member not in relay_set]
    if node_id in relay_set:
        position = relays.index(node_id)
        # The three sources of a node start with different targets.
        offsets = ((offset + DEGREE * position // count) % DEGREE for offset in range(DEGREE))
        targets = [relays[(DEGREE * position + 1 + offset) % count] for offset in offsets]
        attached = [leaves[slot // DEGREE] for slot in range(position, DEGREE * len(leaves), count)]
        return [*(relays if count <= DEGREE + 1 else targets), *attached], []
    if node_id in leaves and relays:
        return [], [relays[(DEGREE * leaves.index(node_id) + offset) % count] for offset in range(DEGREE)]
    return [], []
