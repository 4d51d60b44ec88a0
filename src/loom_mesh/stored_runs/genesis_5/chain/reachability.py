"""The reachability class, which is all that the chain records about a node's network.

Bits 0-1 hold the level in the run's primary address family, which is that of most founders. Bits 2-3 hold the level in
the other family. Level 0 means no connectivity.
"""

import bisect
from collections.abc import Collection
from typing import Annotated, NamedTuple, TypeAlias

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


class PeerEntry(NamedTuple):
    public_key: bytes
    reachability: Reachability


class PeerTable:
    """What the transport knows about the registered nodes. Its keys are transport keys."""

    def __init__(self, entries: dict[bytes, PeerEntry]) -> None:
        self.entries = entries
        self._sorted_keys = sorted(entries)
        self.public_node_keys = sorted([key for key, (_, reachability) in entries.items() if is_public(reachability)])

    def replace_entries(self, removed_keys: Collection[bytes], added: dict[bytes, PeerEntry]) -> "PeerTable":
        """Return a changed copy. It sorts only the changed keys."""
        if not (removed_keys or added):
            return self
        table = PeerTable({})
        table.entries, table._sorted_keys = self.entries.copy(), self._sorted_keys.copy()
        table.public_node_keys = self.public_node_keys.copy()
        for key in (*removed_keys, *added):
            if entry := table.entries.pop(key, None):
                for keys in table._list_indices(entry):
                    del keys[bisect.bisect_left(keys, key)]
        for key, entry in added.items():
            table.entries[key] = entry
            for keys in table._list_indices(entry):
                bisect.insort(keys, key)
        return table

    def _list_indices(self, entry: PeerEntry) -> list[list[bytes]]:
        return [self._sorted_keys, self.public_node_keys] if is_public(entry.reachability) else [self._sorted_keys]
