"""Asks directory nodes for a peer's address record, and to pass this node's addresses on to that peer."""

import itertools
from collections.abc import Callable
from typing import Protocol

from msgspec.structs import replace

from loom_mesh.chain.reachability import can_connect, is_public
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.path_messages import Lookup, NodeAddresses, PathMessage
from loom_mesh.network.sessions import Session, SessionTable

DIRECTORY_NODE_COUNT = 4
SILENT_COUNT = 3  # Of unanswered messages before an attempt, and of unanswered attempts before a peer is avoided.
MAX_SESSIONLESS_ATTEMPTS = 3
_MAX_PENDING_LOOKUPS = 32


class LookupPaths(Protocol):
    """The path manager, as `LookupSender` uses it."""

    def is_active(self, session: Session) -> bool: ...

    def is_silent(self, transport_key: bytes) -> bool: ...

    def send_request(self, session: Session, message: PathMessage) -> None: ...


class LookupSender:
    def __init__(
        self,
        book: AddressBook,
        sessions: SessionTable,
        paths: LookupPaths,
        is_revoked: Callable[[bytes, TrafficAccount], bool],
    ) -> None:
        self._book, self._sessions, self._paths, self._is_revoked = book, sessions, paths, is_revoked
        self.probed_key: bytes | None = None  # This peer is looked up whatever the two reachability classes are.

    def select_directory_key(self, session: Session) -> bytes | None:
        """Return the next directory node to ask for a peer. Requesters start at different ones, to spread the load."""
        path, own_key = session.path, self._book.key.transport_key
        ring = self._book.iterate_directory_keys(session.transport_key)
        known_keys, all_keys = itertools.tee(key for key in ring if key != own_key and self._has_address(key))
        keys = list(itertools.islice(itertools.filterfalse(self._paths.is_silent, known_keys), DIRECTORY_NODE_COUNT))
        keys = keys or list(itertools.islice(all_keys, DIRECTORY_NODE_COUNT))
        keys = [key for key in keys if not self._is_revoked(key, TrafficAccount.TRANSPORT)]
        if set(keys) <= set(path.asked_keys):
            path.asked_keys = ()
        keys = [key for key in keys if key not in path.asked_keys]
        keys = list(filter(self._sessions.has_keys, keys)) or keys  # These have answered before.
        return keys[own_key[-1] % len(keys)] if keys else None

    def _has_address(self, transport_key: bytes) -> bool:
        session = self._sessions.get_session(transport_key)
        return bool((session and self._paths.is_active(session)) or self._book.list_public_addresses(transport_key))

    def send_lookup(self, session: Session, directory_key: bytes | None, is_same_router: bool = False) -> None:
        """The private address needs session keys, so it is sent only if those exist or the peer may need it."""
        key, path, own_record = session.transport_key, session.path, self._book.own_record
        entry = self._book.get_peer_table().entries.get(key)
        if entry is None or directory_key is None or (directory := self._sessions.open_session(directory_key)) is None:
            return
        if own_record and not (
            key == self.probed_key
            or is_public(entry.reachability)
            or can_connect(own_record.reachability, entry.reachability)
        ):
            return
        path.asked_keys = (*path.asked_keys, directory_key)[-2 * DIRECTORY_NODE_COUNT :]
        needs_record = is_public(entry.reachability) or not (own_record and is_public(own_record.reachability))
        number, prefix = self._book.get_record_number(key) if needs_record else None, key[:KEY_PREFIX_BYTES]
        pending_lookups = directory.path.pending_lookups
        pending_lookups[prefix] = key
        if len(pending_lookups) > _MAX_PENDING_LOOKUPS:
            del pending_lookups[next(iter(pending_lookups))]
        needs_connect = not is_public(entry.reachability) or path.attempt_count == SILENT_COUNT + 1
        addresses = own_record.addresses if own_record and needs_connect else NodeAddresses()
        if not (directory.keys or is_same_router or path.attempt_count > MAX_SESSIONLESS_ATTEMPTS):
            addresses = replace(addresses, local=b"")
        self._paths.send_request(directory, Lookup(prefix, number, addresses))
