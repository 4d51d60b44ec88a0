"""The reachability class, which is all that the chain records about a node's network.

Bits 0-1 hold the level in the run's primary address family, which is that of most founders. Bits 2-3 hold the level in
the other family. Level 0 means no connectivity.
"""

from typing import Annotated, TypeAlias

from msgspec import Meta

Reachability: TypeAlias = Annotated[int, Meta(ge=0, le=15)]

PUNCHABLE = 2  # Its NAT or firewall keeps one mapping, and admits the addresses that the node has sent to.
PUBLIC = 3  # It receives datagrams from any address.


def split_levels(reachability: Reachability) -> tuple[int, int]:
    return reachability & 3, reachability >> 2


def is_public(reachability: Reachability) -> bool:
    """Return whether every node with the primary address family can start sending to such a node."""
    return reachability & 3 == PUBLIC


def can_connect(first: Reachability, second: Reachability) -> bool:
    """Return whether the nodes share an address family in which one is public or both are punchable."""
    return (first & 3) + (second & 3) > PUBLIC or (first >> 2) + (second >> 2) > PUBLIC
