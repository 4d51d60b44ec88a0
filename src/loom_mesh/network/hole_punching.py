"""What the two ends of a new path do with the messages of their directory node. See `paths` for the order."""

import functools
import math

from loom_mesh.chain.reachability import is_public
from loom_mesh.network.path_messages import Connect, LookupReply, NodeAddresses
from loom_mesh.network.paths import LEASE_SECONDS, PathManager
from loom_mesh.network.sessions import Session

_OPENER_SECONDS = 0.3  # By then, the directory node's reply has reached the requester too.


def handle_connect(paths: PathManager, session: Session, connect: Connect) -> None:
    table = paths.book.get_peer_table()
    if (
        table.is_public_node(session.transport_key)
        or session.transport_key in paths.book.list_substitute_directory_keys()
    ):
        for key in table.find_keys(connect.key) or [connect.key]:
            if requester := paths.sessions.accept_session(key, session.transport_key.hex()):
                if paths.clock.time() < requester.path.lease_time + LEASE_SECONDS:
                    requester.path.lease_failure_time = paths.clock.time()
                addresses = paths.book.list_usable_addresses(connect.addresses)
                paths.clock.call_later(
                    _OPENER_SECONDS, functools.partial(paths.challenge_addresses, requester, addresses)
                )


def handle_lookup_reply(paths: PathManager, session: Session, reply: LookupReply) -> None:
    """Verify at most one signature for each Lookup that this node sent."""
    target_key = session.path.pending_lookups.pop(reply.prefix, None)
    target = paths.sessions.get_session(target_key) if target_key else None
    if target is None or not target.path.attempt_count:
        return
    if not is_public(reply.record.reachability):
        for address in paths.book.list_usable_addresses(reply.record.addresses):
            # Later attempts pass more routers, in case the provider has a NAT too.
            paths.sender.send_opener(address, 2 ** min(max(1, target.path.attempt_count - 1), 5))
        own = paths.book.own_record.addresses if paths.book.own_record else NodeAddresses()
        if own.local and not session.keys and reply.record.addresses.has_same_router(own):
            paths.lookups.send_lookup(target, session.transport_key, is_same_router=True)
    signer_key = paths.book.find_signer(reply.record) if reply.record.signature else None
    if signer_key is None or not paths.book.add_record(signer_key, reply.record):
        return
    if signer_key != target_key:
        paths.lookups.send_lookup(target, signer_key)
    elif target.path.address is None and paths.find_address(target):
        target.path.attempt_count, target.path.next_attempt_time = 0, -math.inf
        paths.release_messages(target)
    else:
        paths.challenge_addresses(target, paths.book.list_public_addresses(signer_key))
