"""Finds node ids by public key, by its hash, and by the prefix of the transport key."""

from collections.abc import Iterable
from typing import NamedTuple

from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.stored_runs.genesis_5.chain.records import Identity, hash_public_key

MAX_RECENT_KEY_COUNT = 256


def _list_keys(identity: Identity) -> tuple[bytes, ...]:
    return identity.public_key, hash_public_key(identity.public_key), identity.transport_key[:KEY_PREFIX_BYTES]


class AccountIndex(NamedTuple):
    """Many states share `base`, so a Join copies only `recent`, which overrides it."""

    base: dict[bytes, tuple[int, ...]]
    recent: dict[bytes, tuple[int, ...]]

    def find_ids(self, key: bytes) -> tuple[int, ...]:
        return self.recent[key] if key in self.recent else self.base.get(key, ())

    def replace_identities(self, changes: Iterable[tuple[int, Identity | None, Identity]]) -> "AccountIndex":
        """Return a changed copy. Each change holds a node id, its previous identity if it had one, and its new one."""
        index = AccountIndex(self.base, self.recent.copy())
        for node_id, previous, identity in changes:
            for key in _list_keys(previous) if previous else ():
                index.recent[key] = tuple(other for other in index.find_ids(key) if other != node_id)
            for key in _list_keys(identity):
                index.recent[key] = (*index.find_ids(key), node_id)
        if len(index.recent) <= MAX_RECENT_KEY_COUNT:
            return index
        base = index.base | index.recent
        for key in [key for key, node_ids in index.recent.items() if not node_ids]:
            del base[key]
        return AccountIndex(base, {})
