"""The directory of address records: each node publishes its record to a few public nodes, which answer lookups."""

import itertools
import math
from dataclasses import dataclass

import msgspec

from loom_mesh.chain.reachability import is_public
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network.address_book import list_recorded_public_addresses
from loom_mesh.network.backoff import Backoff
from loom_mesh.network.interface import Address
from loom_mesh.network.keepalives import Keepalives
from loom_mesh.network.lookups import DIRECTORY_NODE_COUNT
from loom_mesh.network.path_messages import AddressRecord, Connect, Lookup, LookupReply, NodeAddresses, RecordStored
from loom_mesh.network.paths import KEEPALIVE_SECONDS, MAX_WAIT_SECONDS, PathManager
from loom_mesh.network.sessions import Session

REPUBLISH_SECONDS = 900.0  # A directory node that restarts loses the records of nodes that are not public.
STALLED_KEEPALIVE_SECONDS = 110.0  # RFC 4787 requires 120 s.
_MAX_EARLY_LOOKUPS = 128
_BACKOFF = Backoff(max_exponent=5)


@dataclass(slots=True)
class _Publication:
    number: int
    next_time: float = -math.inf
    unanswered_count: int = 0
    keepalive_window_index: int = -1


def _omit_local_address(addresses: NodeAddresses, receiver: NodeAddresses) -> NodeAddresses:
    is_usable = receiver.local and addresses.has_same_router(receiver)
    return addresses if is_usable else msgspec.structs.replace(addresses, local=b"")


def _shorten_record(record: AddressRecord, lookup: Lookup) -> AddressRecord:
    """The requester uses an unsigned record only for its opener."""
    if record.signature:
        return record
    return AddressRecord(b"", 0, record.reachability, _omit_local_address(record.addresses, lookup.addresses))


class Directory:
    def __init__(self, paths: PathManager, keepalives: Keepalives) -> None:
        self._paths, self._book, self._keepalives = paths, paths.book, keepalives
        self._publications: dict[bytes, _Publication] = {}  # By the key of the directory node.
        self._early_lookups: dict[tuple[Session, Address, Lookup], float] = {}  # With their times of arrival.

    def publish_record(self) -> None:
        """Send this node's record where it is missing, and keep the NAT open for the directory nodes that hold it."""
        paths, record, own_key = self._paths, self._book.own_record, self._book.key.transport_key
        if record is None or own_key not in self._book.get_peer_table().entries:
            return
        keys = itertools.filterfalse(paths.is_silent, self._book.iterate_directory_keys(own_key))
        self._publications = {
            key: publication
            for key, publication in self._publications.items()
            if publication.number == record.number and paths.clock.time() < publication.next_time + REPUBLISH_SECONDS
        }
        for index, key in enumerate(itertools.islice(keys, DIRECTORY_NODE_COUNT)):
            if session := paths.sessions.open_session(key):
                publication = self._publications.setdefault(key, _Publication(record.number))
                self._maintain_publication(session, publication, record, is_first=index == 0)

    def handle_record(self, session: Session, address: Address, record: AddressRecord) -> None:
        """The session authenticates the sender's own record. Those who fetch it verify the signature."""
        key = session.transport_key
        if key in self._book.get_peer_table().entries and key[:KEY_PREFIX_BYTES] == record.prefix:
            if not (record.signature and self._book.records.get(key, record).signature):
                self._book.records.pop(key, None)  # Numbers order only the records that peers store.
            self._book.add_record(key, record)
            if stored := self._book.records.get(key):
                self._paths.send_reply(
                    session, address, RecordStored(stored.number, None if stored == record else stored)
                )
            for early in [early for early in self._early_lookups if early[2].prefix == record.prefix]:
                is_recent = self._paths.clock.time() < self._early_lookups.pop(early) + MAX_WAIT_SECONDS
                if is_recent or self._paths.is_active(early[0]):
                    self.handle_lookup(*early)

    def handle_record_stored(self, session: Session, address: Address, stored: RecordStored) -> None:
        book, publication = self._book, self._publications.get(session.transport_key)
        if book.own_record is None:
            return
        if publication is None:
            if not (stored.number or book.get_peer_table().is_public_node(session.transport_key)):
                self._send_requested_record(session, address, book.own_record)
            return
        if stored.number >= publication.number:
            # A node that has lost its disk learns here which numbers it has used.
            is_outranked = (
                stored.record and stored.record.number >= book.own_record.number and stored.record != book.own_record
            )
            if (
                is_outranked
                and stored.record
                and publication.unanswered_count
                and book.find_signer(stored.record) == book.key.transport_key
            ):
                book.sign_own_record(stored.record.number + 1, book.own_record.reachability, book.own_record.addresses)
            seconds = REPUBLISH_SECONDS * (1 - (book.key.transport_key[-1] ^ session.transport_key[-1]) / 1024)
            publication.next_time, publication.unanswered_count = self._paths.clock.time() + seconds, 0
        elif not publication.unanswered_count:
            publication.next_time -= REPUBLISH_SECONDS - KEEPALIVE_SECONDS
            publication.unanswered_count = 1

    def handle_lookup(self, session: Session, address: Address, lookup: Lookup) -> None:
        paths, table, requester_key = self._paths, self._book.get_peer_table(), session.transport_key
        for key in table.find_keys(lookup.prefix):
            record, target = self._book.records.get(key), paths.sessions.get_session(key)
            if record and lookup.number is not None and record.number > lookup.number:
                paths.send_reply(session, address, LookupReply(lookup.prefix, _shorten_record(record, lookup)))
            is_forwarded = False
            if lookup.addresses != NodeAddresses() and target and target.path.address:
                is_forwarded = bool(record) or (lookup.number is None and paths.is_active(target))
                if is_forwarded:
                    short_key = requester_key[:KEY_PREFIX_BYTES] if requester_key in table.entries else requester_key
                    addresses = _omit_local_address(lookup.addresses, record.addresses) if record else lookup.addresses
                    paths.forward_message(target, target.path.address, Connect(short_key, addresses))
            if record and target and record.number <= (lookup.number or 0):
                self._request_outdated_record(target, record)
            if record or is_forwarded:
                continue
            if referral := self._find_referral(key, requester_key):
                paths.send_reply(session, address, LookupReply(lookup.prefix, referral))
            elif (session, address, lookup) not in self._early_lookups:
                self._early_lookups[session, address, lookup] = paths.clock.time()
                if len(self._early_lookups) > _MAX_EARLY_LOOKUPS:
                    del self._early_lookups[next(iter(self._early_lookups))]
            elif target and target.path.address:  # The record is overdue: it was lost, or never sent here.
                paths.send_reply(target, target.path.address, RecordStored(0))

    def _send_requested_record(self, session: Session, address: Address, record: AddressRecord) -> None:
        """A member that reaches no registered public node asks its other contacts, which get no publication."""
        paths, now = self._paths, self._paths.clock.time()
        is_due = now >= session.path.next_record_time and paths.sessions.is_registered(session.transport_key)
        if is_due and record.signature and paths.send_reply(session, address, record):
            session.path.next_record_time = now + KEEPALIVE_SECONDS

    def _request_outdated_record(self, target: Session, record: AddressRecord) -> None:
        """Ask a public node that sends from an address outside `record`, if it does not publish to this node."""
        table, address = self._book.get_peer_table(), target.path.address
        if (
            address
            and self._paths.is_active(target)
            and table.is_public_node(target.transport_key)
            and not table.is_public_node(self._book.key.transport_key)
            and address not in list_recorded_public_addresses(record, self._book.policy)
        ):
            self._paths.send_reply(target, address, RecordStored(0))

    def _find_referral(self, transport_key: bytes, requester_key: bytes) -> AddressRecord | None:
        """Return the record of the first known directory node of `transport_key`, unless this node is one itself."""
        ring = self._book.iterate_directory_keys(transport_key)
        nearer_keys = list(itertools.takewhile(self._book.key.transport_key.__ne__, ring))
        if len(nearer_keys) < DIRECTORY_NODE_COUNT:
            return None
        keys = (key for key in nearer_keys if key != requester_key and not self._paths.is_silent(key))
        return next((record for record in map(self._book.records.get, keys) if record and record.signature), None)

    def _maintain_publication(
        self, session: Session, publication: _Publication, record: AddressRecord, is_first: bool
    ) -> None:
        """The first node's keepalives pass any number of NATs, and preserve a router's port in a stall."""
        paths, now = self._paths, self._paths.clock.time()
        if now >= publication.next_time and (not publication.unanswered_count or paths.retries.try_count_retry()):
            if publication.unanswered_count > 1:
                paths.attempt_connection(session)
            publication.next_time = now + _BACKOFF.compute_delay(paths.timeout_seconds, publication.unanswered_count)
            publication.unanswered_count += 1
            paths.send_request(session, record)
        elif session.path.address and (record.addresses.local or not is_public(record.reachability)):
            # One keepalive per epoch reopens a rebooted router within an epoch.
            window_index, is_slow = paths.sender.budget.window_index, paths.is_stalled and not is_first
            interval_seconds = STALLED_KEEPALIVE_SECONDS if is_slow else KEEPALIVE_SECONDS
            is_new_epoch = is_first and window_index != publication.keepalive_window_index
            if now - session.path.send_time >= (paths.timeout_seconds if is_new_epoch else interval_seconds):
                publication.keepalive_window_index = window_index
                self._keepalives.send_keepalive(session, may_lease=not (is_first or is_slow))
