"""Runs the components that let protocol code address peers by key: paths, the directory and the reachability test."""

from typing import get_args

from loom_mesh.chain.reachability import split_levels
from loom_mesh.network.address_book import list_recorded_public_addresses
from loom_mesh.network.addresses import pack_address
from loom_mesh.network.directory import Directory
from loom_mesh.network.hole_punching import handle_connect, handle_lookup_reply
from loom_mesh.network.interface import Address, LevelName, NetworkStatus, Timer
from loom_mesh.network.keepalives import Keepalives
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.lookups import DIRECTORY_NODE_COUNT
from loom_mesh.network.neighbors import Neighbors
from loom_mesh.network.path_messages import (
    AddressRecord,
    Challenge,
    Connect,
    DialRequest,
    Lookup,
    LookupReply,
    PathMessage,
    ProbeReply,
    RecordStored,
    Response,
)
from loom_mesh.network.paths import PathManager
from loom_mesh.network.reachability_tester import ReachabilityTester
from loom_mesh.network.sessions import Session

_MAINTENANCE_INTERVAL_SECONDS = 1.0
_DUPLICATE_KEY_WARNING_SECONDS = 120.0  # After the latest conflict.


class Connectivity:
    def __init__(self, paths: PathManager, limits: TransportLimits) -> None:
        self.tester = ReachabilityTester(paths)
        self.keepalives = Keepalives(paths)
        self._paths, self._directory = paths, Directory(paths, self.keepalives)
        self.neighbors = Neighbors(paths, self.keepalives, limits)
        self._timer: Timer | None = None

    def run_maintenance(self) -> None:
        """It repeats until `close`."""
        self._timer = self._paths.clock.call_later(_MAINTENANCE_INTERVAL_SECONDS, self.run_maintenance)
        self.tester.continue_test()
        self._check_public_nodes()
        self._directory.publish_record()
        self.neighbors.maintain_paths()
        self.keepalives.honor_leases()
        self._paths.continue_tests()

    def _check_public_nodes(self) -> None:
        paths, book = self._paths, self._paths.book
        keys = book.get_peer_table().public_node_keys
        lacks_addresses = len(keys) <= DIRECTORY_NODE_COUNT and not any(map(book.list_public_addresses, keys))
        if paths.is_stalled or book.lacks_public_nodes or lacks_addresses:
            sessions = filter(None, map(paths.sessions.get_session, keys))
            book.lacks_public_nodes = book.key.transport_key not in keys and not any(map(paths.is_active, sessions))

    def close(self) -> None:
        self._paths.close()
        if self._timer:
            self._timer.cancel()

    def get_status(self, uplink_bytes_per_second: float) -> NetworkStatus:
        book, advertised_address = self._paths.book, self.tester.advertised_address
        record, warnings = book.own_record, []
        levels = split_levels(record.reachability) if record else (-1, -1)
        ipv4, ipv6 = (get_args(LevelName)[levels[book.policy.get_family((host, 0))]] for host in ("0.0.0.0", "::"))
        public_addresses = list_recorded_public_addresses(record, book.policy) if record else []
        # A restart causes one conflict at each peer. Only a second process causes more.
        start_time = self._paths.clock.time() - _DUPLICATE_KEY_WARNING_SECONDS
        witness_count = sum(
            item.conflict_count > 1 and item.conflict_time > start_time for item in self._paths.sessions
        )
        if witness_count >= (2 if len(book.get_peer_table().public_node_keys) > 2 else 1):
            warnings.append("peers see this node's key in use by another process; stop one of the two")
        if record and advertised_address and advertised_address not in public_addresses:
            warnings.append(
                f"no peer reached the advertised address; check the forwarding of UDP port {advertised_address[1]}"
            )
        if limit_bytes := self._paths.mtu.get_limit(self._paths.clock.time()):
            warnings.append(f"this link drops large datagrams, so peers send at most {limit_bytes} bytes in one")
        return NetworkStatus(
            ipv4, ipv6, tuple(public_addresses), round(uplink_bytes_per_second), tuple(warnings), advertised_address
        )

    def _offer_helper(self, transport_key: bytes) -> None:
        book = self._paths.book
        if record := book.records.get(transport_key):
            self.tester.record_helper_addresses(list_recorded_public_addresses(record, book.policy))

    def handle_message(self, session: Session, is_registered: bool, source: Address, message: PathMessage) -> None:
        paths = self._paths
        match message:
            case Challenge():
                paths.handle_challenge(session, source, message)
                self.tester.record_observation(session, source, message)
            case Response():
                paths.handle_response(session, source, message)
                self.tester.record_observation(session, source, message)
            case ProbeReply():
                paths.record_reply_time(paths.clock.time() - session.path.challenge_time)
            case DialRequest():
                # The Response goes last: if it alone fitted the budget, it would suggest a closed port.
                self.tester.handle_dial_request(source, message)
                if message.local_port is not None:
                    paths.send_reply(session, source, Response(message.token, pack_address(source)))
                    paths.send_unlisted_address(session)
            case AddressRecord():
                self._directory.handle_record(session, source, message)
                self._offer_helper(session.transport_key)
            case RecordStored():
                self._directory.handle_record_stored(session, source, message)
            case Lookup() if is_registered:
                self._directory.handle_lookup(session, source, message)
            case LookupReply():
                handle_lookup_reply(paths, session, message)
                for key in paths.book.get_peer_table().find_keys(message.record.prefix):
                    self._offer_helper(key)
            case Connect():
                handle_connect(paths, session, message)
