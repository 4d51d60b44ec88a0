"""Determines how this node is reached in each address family, from what peers observe. It also helps others to.

A helper reports the source address that it sees, and sends a dial-back datagram from another port to each address at
which this node may be public. If one arrives, the node is public. Otherwise it is punchable if two helpers saw the same
address. Some NATs admit every port of a host that the node has sent to, so a dial-back from such a host confirms only
an address that is advertised, on a local interface, or already public. Otherwise the next helpers have another
public node send it.

If only one public node answers, the second helper is a member behind NAT, to which this node tries to punch a hole.
Members also help in an address family in which no other public node is known.
"""

import itertools
import math
import random
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE, combine_levels, is_public, split_levels
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network.address_book import list_recorded_public_addresses
from loom_mesh.network.addresses import Scope, get_scope, pack_address, unpack_address
from loom_mesh.network.backoff import Backoff
from loom_mesh.network.interface import Address
from loom_mesh.network.lookups import DIRECTORY_NODE_COUNT
from loom_mesh.network.path_messages import TOKEN_BYTES, Challenge, DialRequest, NodeAddresses, Response
from loom_mesh.network.paths import PathManager
from loom_mesh.network.sessions import Session

RETEST_SECONDS = 600.0
_BACKOFF = Backoff(max_exponent=16)
_MAX_RETRY_SECONDS = 30.0
_DIAL_MARKER = b"\0"  # No version of the datagram format starts with it.
_HELPERS_PER_ROUND = 2  # In each address family.
_MAX_ROUND_COUNT = 4
_MAX_UNCONFIRMED_TEST_COUNT = 5  # With one observation each. Until then, a started node keeps its class in the chain.
_MAX_DIAL_COUNT = 64  # In one test.
_RECORD_NUMBER_MODULUS = 2**32 - 2**24  # Whatever the clock reads, later numbers fit in `AddressRecord.number`.
_MIN_RELAY_CANDIDATES = 32  # With fewer public nodes, this node has sent to nearly all that are alive.


@dataclass
class _Test:
    token: int
    round_count: int = 0
    dial_count: int = 0
    needs_relay: bool = False  # A dial-back has arrived that proves nothing.
    dial_time: float = 0.0  # When the dial-backs of the latest round are due.
    helper_addresses: set[Address] = field(default_factory=set)
    observations: tuple[dict[Address, Address], ...] = field(default_factory=lambda: ({}, {}))  # By family and helper.
    dialed_addresses: set[Address] = field(default_factory=set)


def _encode_dial(token: int, address: Address) -> bytes:
    return _DIAL_MARKER + token.to_bytes(TOKEN_BYTES) + pack_address(address)


class ReachabilityTester:
    def __init__(self, paths: PathManager) -> None:
        self.advertised_address: Address | None = None
        self.is_outbound_only = False  # Set by a volunteer who wants none of a public node's roles.
        self._paths, self._book = paths, paths.book
        self._random = random.Random(paths.book.key.transport_secret + b"%f" % paths.sender.get_wall_time())
        self._test: _Test | None = None
        self._next_time = -math.inf
        self._failure_count = 0
        self._punchable_host: str | None = None  # Two helpers have seen the same port at this address of the router.
        self._local_addresses: list[Address] = []
        self._known_addresses: set[Address] = set()  # What peers may see without a change of the network.
        self._reporter_keys: set[bytes] = set()  # These peers have caused a test that found no change.
        self._asked_families: set[int] = set()  # The latest test had helpers in these.
        self._offered_families: set[int] = set()  # Possible helpers in these have appeared since its start.

    def continue_test(self) -> None:
        has_new_helpers = any(map(self._has_route, self._offered_families - self._asked_families))
        has_moved = self._paths.sender.list_local_addresses() != self._local_addresses
        if has_moved or (has_new_helpers and self._book.own_record):
            self.request_test()
        if self._paths.clock.time() < self._next_time and not (self._test and self._is_conclusive(self._test)):
            return
        if self._test is None:
            self._test = _Test(self._random.getrandbits(8 * TOKEN_BYTES))
            self._local_addresses = self._paths.sender.list_local_addresses()
            self._offered_families.clear()
        if self._test.round_count == _MAX_ROUND_COUNT or self._is_conclusive(self._test):
            self._finish_test(test := self._test)
            self._confirm_mapping(test)
        else:
            self._start_round(self._test)

    def request_test(self) -> None:
        if self._test is None:
            self._next_time = -math.inf

    def record_helper_addresses(self, addresses: Iterable[Address]) -> None:
        """Members receive at `addresses`. One in a family for which the latest test had no helper starts a test."""
        self._offered_families.update(map(self._book.policy.get_family, addresses))

    def _has_route(self, family: int) -> bool:
        return family in map(self._book.policy.get_family, self._local_addresses)

    def record_observation(self, session: Session, source: Address, message: Challenge | Response) -> None:
        """A peer has named the address to which it sent. An unexpected one starts a test, once for each member."""
        address, key = unpack_address(message.destination), session.transport_key
        if address is None or not self._book.policy.is_permitted(address):
            return
        if self._test:
            if message.token == self._test.token and source in self._test.helper_addresses:
                self._test.observations[self._book.policy.get_family(address)][source] = address
                self._test.dial_time = self._paths.clock.time() + self._paths.timeout_seconds / 3
        elif (
            not self.record_contact(session) and address not in self._known_addresses and key not in self._reporter_keys
        ):
            is_known_host = any(address[0] == host for host, _ in self._known_addresses)
            is_unexpected = not is_known_host or self._book.get_own_level(address) == PUNCHABLE
            if is_unexpected and key in self._book.get_peer_table().entries:
                self._reporter_keys.add(key)
                self.request_test()
                self.continue_test()

    def record_contact(self, session: Session) -> bool:
        """A path has opened. Return whether it starts a test, as a member behind NAT that was sought as a helper."""
        key = session.transport_key
        if session.path.address and key in self._book.get_peer_table().entries:
            self.record_helper_addresses([session.path.address])
        if self._test or not self._paths.lookups.probed_key or key in self._reporter_keys:
            return False
        if not self._is_remote_member(session):
            return False
        self._reporter_keys.add(key)
        self.request_test()
        return True

    def handle_dial(self, data: bytes, source: Address) -> bool:
        """Return whether `data` is one of the first `_MAX_DIAL_COUNT` dial-back datagrams of the current test."""
        test, address = self._test, unpack_address(data[1 + TOKEN_BYTES : 32])
        if test is None or address is None or data != _encode_dial(test.token, address):
            return False
        is_solicited = source in test.helper_addresses or any(
            source == item.path.address for item in self._paths.sessions
        )
        is_proof = not is_solicited and (self._is_expected_public(address) or not self._has_contacted(test, source[0]))
        if is_proof and not self.is_outbound_only and len(test.dialed_addresses) < _MAX_DIAL_COUNT:
            test.dialed_addresses.add(address)
        test.needs_relay |= not (is_solicited or is_proof or self.is_outbound_only) and self._has_relay_candidates()
        test.dial_count += 1
        return test.dial_count <= _MAX_DIAL_COUNT

    def _has_relay_candidates(self) -> bool:
        return len(self._book.get_peer_table().public_node_keys) >= _MIN_RELAY_CANDIDATES

    def _is_expected_public(self, address: Address) -> bool:
        book = self._book
        record = book.own_record or book.stored_own_record
        return address in (
            *self._list_claimed_addresses(),
            *book.list_public_addresses(book.key.transport_key, book.policy.get_family(address)),
            *(list_recorded_public_addresses(record, book.policy) if record else ()),
        )

    def _has_contacted(self, test: _Test, host: str) -> bool:
        addresses: list[Address | None] = [*test.helper_addresses]
        for session in self._paths.sessions:
            addresses += [session.path.address, *self._book.list_public_addresses(session.transport_key)]
        return any(address and address[0] == host for address in addresses)

    def handle_dial_request(self, source: Address, request: DialRequest) -> None:
        paths, table = self._paths, self._book.get_peer_table()
        packed_addresses = request.addresses
        if request.local_port is not None:
            source_addresses = map(pack_address, (source, (source[0], request.local_port)))
            packed_addresses = tuple(dict.fromkeys((*source_addresses, *packed_addresses[:3])))
        for key in filter(table.is_public_node, table.find_keys(request.relay_prefix)):
            if (relay := paths.sessions.open_session(key)) and paths.find_address(relay):
                paths.send_request(relay, DialRequest(request.token, packed_addresses))
                return
        for address in self._book.policy.unpack_permitted(packed_addresses):
            paths.sender.send_from_other_port(_encode_dial(request.token, address), address)

    def _list_claimed_addresses(self) -> list[Address]:
        addresses = dict.fromkeys([self.advertised_address, *self._local_addresses])
        return [address for address in addresses if address and self._book.policy.is_permitted(address)]

    def _start_round(self, test: _Test) -> None:
        paths = self._paths
        test.round_count, test.dial_time = test.round_count + 1, paths.clock.time() + paths.timeout_seconds / 3
        self._next_time = paths.clock.time() + paths.timeout_seconds
        # Some NATs admit any port of a host that they have sent to, so the dial-back should come from another host.
        public_keys = self._book.get_peer_table().public_node_keys
        relay_keys = self._random.sample(public_keys, 8) if test.needs_relay and self._has_relay_candidates() else []
        relay_keys = [
            key for key in relay_keys if key != self._book.key.transport_key and not paths.sessions.get_session(key)
        ]
        # A helper derives the other candidates from the source address.
        claimed = (
            item
            for item in self._list_claimed_addresses()
            if item == self.advertised_address or self._book.policy.get_family(item)
        )
        addresses = tuple(map(pack_address, claimed))
        if len(self._book.list_contacts()) < min(len(public_keys), _HELPERS_PER_ROUND * _MAX_ROUND_COUNT):
            key = self._random.choice(public_keys)
            is_unknown = key != self._book.key.transport_key and not self._book.list_public_addresses(key)
            if is_unknown and (unknown_session := paths.sessions.open_session(key)):
                paths.attempt_connection(unknown_session)  # It can help in the next round.
        for family in (0, 1):
            for session, address in self._select_helpers(test, family):
                test.helper_addresses.add(address)
                local_port = self._local_addresses[0][1] if self._local_addresses else 0
                relay_prefix = relay_keys.pop()[:KEY_PREFIX_BYTES] if relay_keys else b""
                paths.sender.send_path_message(
                    session, address, DialRequest(test.token, addresses, local_port, relay_prefix)
                )

    def _select_helpers(self, test: _Test, family: int) -> list[tuple[Session, Address]]:
        """Prefer public nodes that have not been asked. If none has answered, ask any peer that has recently sent."""
        paths, book, table = self._paths, self._book, self._book.get_peer_table()
        keys = book.list_contacts()
        self._random.shuffle(keys)
        # This node needs keys with its directory nodes anyway, and a handshake costs more than a request.
        directory_keys = set(
            itertools.islice(book.iterate_directory_keys(book.key.transport_key), DIRECTORY_NODE_COUNT)
        )
        keys.sort(
            key=lambda key: (
                not table.is_public_node(key),
                key not in directory_keys and not paths.sessions.has_keys(key),
            )
        )
        if book.key.transport_key not in table.entries:
            keys[:0] = book.hints  # A newcomer's chain state may list only nodes that have left.
        candidates = ((key, address) for key in keys for address in book.list_public_addresses(key, family))
        helpers = list(dict.fromkeys(itertools.islice(candidates, _HELPERS_PER_ROUND * _MAX_ROUND_COUNT)))
        lacks_helpers = not helpers and self._has_route(family) and self._has_route(1 - family)
        if (test.round_count > 2 and not any(test.observations)) or lacks_helpers:
            helpers[:0] = [
                (session.transport_key, address)
                for session in filter(paths.is_active, paths.sessions)
                if (address := session.path.address) and book.policy.get_family(address) == family
                # In a stall, a ticket holder may be the only peer that knows this node's address.
                if session.transport_key in table.entries
                or (paths.is_stalled and paths.sessions.is_registered(session.transport_key))
            ]
        elif paths.lookups.probed_key and not family:
            members = filter(self._is_remote_member, paths.sessions)
            helpers += [(session.transport_key, address) for session in members if (address := session.path.address)]
        helpers.sort(key=lambda helper: helper[1] in test.helper_addresses)
        selected = ((paths.sessions.open_session(key), address) for key, address in helpers[:_HELPERS_PER_ROUND])
        return [(session, address) for session, address in selected if session]

    def _is_remote_member(self, session: Session) -> bool:
        """Return whether a registered node behind another NAT has recently sent to this one."""
        table, key, address = self._book.get_peer_table(), session.transport_key, session.path.address
        if address is None or key not in table.entries or table.is_public_node(key):
            return False
        policy = self._book.policy
        return self._paths.is_active(session) and policy.is_permitted(address) and not policy.get_family(address)

    def _confirm_mapping(self, test: _Test) -> None:
        (level, address), self._paths.lookups.probed_key = self._classify_family(test, 0), None
        if address and len(test.observations[0]) > 1:
            self._punchable_host = address[0] if level == PUNCHABLE else None
        elif address and level < PUBLIC and not self._has_stable_port(address):
            self._probe_member()

    def _probe_member(self) -> None:
        """Try to punch a hole to a random member behind NAT. The next tests use every such path."""
        paths, table, own_key = self._paths, self._book.get_peer_table(), self._book.key.transport_key
        keys = [key for key in table.entries if key != own_key and not table.is_public_node(key)]
        paths.lookups.probed_key = self._random.choice(keys or [own_key])
        if keys and (session := paths.sessions.open_session(paths.lookups.probed_key)):
            paths.attempt_connection(session)

    def _is_presumed_punchable(self) -> bool:
        """Only the result of an earlier test is presumed. The chain cannot tell that from the guess of the genesis."""
        book = self._book
        source = (
            book.stored_own_record
            if book.is_class_guessed
            else book.get_peer_table().entries.get(book.key.transport_key)
        )
        is_listed = source is not None and split_levels(source.reachability)[0] == PUNCHABLE
        return is_listed and self._failure_count < _MAX_UNCONFIRMED_TEST_COUNT

    def _has_stable_port(self, observed: Address) -> bool:
        return observed[0] == self._punchable_host or any(observed[1] == port for _, port in self._local_addresses)

    def _is_conclusive(self, test: _Test) -> bool:
        """A result that is worse than expected needs every round, because helpers may lie and datagrams get lost."""
        if self._has_route(1) and 1 in self._list_helper_families(test) and not test.observations[1]:
            return False
        level = self._classify_family(test, 0)[0]
        is_expected_public = self.advertised_address or self._book.get_peer_table().is_public_node(
            self._book.key.transport_key
        )
        is_observed = len(test.observations[0]) >= (2 if level == PUNCHABLE else 3)
        is_observed = is_observed and not test.needs_relay  # Then every round tries other relays.
        return level == PUBLIC or (
            is_observed and not is_expected_public and self._paths.clock.time() >= test.dial_time
        )

    def _list_helper_families(self, test: _Test) -> set[int]:
        return set(map(self._book.policy.get_family, test.helper_addresses))

    def _classify_family(self, test: _Test, family: int) -> tuple[int, Address | None]:
        """Return the reachability level, and the address that peers should send to."""
        candidates = [item for item in self._list_claimed_addresses() if self._book.policy.get_family(item) == family]
        observations, local_ports = test.observations[family], [port for _, port in self._local_addresses]
        observed, count = Counter(observations.values()).most_common(1)[0] if observations else (None, 0)
        if observed and count >= min(2, len(observations)):
            candidates += [*((observed[0], port) for port in local_ports), observed]
        if address := next((item for item in candidates if item in test.dialed_addresses), None):
            return PUBLIC, address
        if observed is None:
            return 0, None
        is_stable = count > 1 or (
            len(observations) == 1 and (self._has_stable_port(observed) or self._is_presumed_punchable())
        )
        return PUNCHABLE if is_stable else OUTBOUND_ONLY, observed

    def _was_public(self) -> bool:
        """Return whether the latest test found this node public, even if an earlier process ran it."""
        book = self._book
        if record := book.own_record or book.stored_own_record:
            return is_public(record.reachability) and not self.is_outbound_only
        entry = book.get_peer_table().entries.get(book.key.transport_key)
        primary_level, secondary_level = split_levels(entry.reachability if entry else 0)
        return primary_level == PUBLIC and secondary_level > 0 and not self.is_outbound_only  # A guess has one level.

    def _is_first_dual_stack_public_node(self) -> bool:
        """One such node keeps its class, or members without the primary family could vote for no further block.

        All may have lost their routes at once, and none can test the others', so the order of the keys selects it.
        """
        table, own_key = self._book.get_peer_table(), self._book.key.transport_key
        keys = (key for key in table.public_node_keys if split_levels(table.entries[key].reachability)[1] == PUBLIC)
        return next(itertools.filterfalse(self._paths.is_silent, keys), None) == own_key

    def _finish_test(self, test: _Test) -> None:
        paths, previous = self._paths, self._book.own_record
        (primary_level, primary), (secondary_level, secondary) = (self._classify_family(test, item) for item in (0, 1))
        self._test, self._asked_families = None, self._list_helper_families(test)
        # An outage of the primary family must not turn all public nodes into private ones.
        is_outage = not primary_level and secondary_level and self._was_public()
        is_outage = is_outage and (self._has_route(0) or self._is_first_dual_stack_public_node())
        if is_outage and not previous:
            self._book.own_record = self._book.stored_own_record
        if is_outage or not (reachability := combine_levels(primary_level, secondary_level)):
            self._failure_count += 1  # No helper answered, which says nothing about this node's class.
            self._next_time = paths.clock.time() + _BACKOFF.compute_delay(
                paths.timeout_seconds, self._failure_count, _MAX_RETRY_SECONDS
            )
            return
        interval_seconds = RETEST_SECONDS * self._random.uniform(0.5, 1)
        if primary_level < PUBLIC and len(test.observations[0]) < _HELPERS_PER_ROUND:
            self._failure_count += 1
            interval_seconds = _BACKOFF.compute_delay(paths.timeout_seconds, self._failure_count, interval_seconds)
        else:
            self._failure_count = 0
        self._next_time = paths.clock.time() + interval_seconds
        observed = (address for observations in test.observations for address in observations.values())
        self._known_addresses = {*self._local_addresses, *observed, *filter(None, (primary, secondary))}
        private = (item for item in self._local_addresses if get_scope(item[0]) is Scope.PRIVATE)
        local = next((item for item in private if not self._book.policy.get_family(item) and item != primary), None)
        addresses = NodeAddresses(*map(pack_address, (primary, local, secondary)))
        if previous and (previous.reachability, previous.addresses) == (reachability, addresses):
            return
        self._reporter_keys.clear()
        number = int(paths.sender.get_wall_time()) % _RECORD_NUMBER_MODULUS
        self._book.sign_own_record(number, reachability, addresses)
        if previous and previous.addresses.primary != addresses.primary:
            paths.reset_paths()
        elif self._book.has_unlisted_address():
            for session in filter(paths.is_active, paths.sessions):
                paths.send_unlisted_address(session)
