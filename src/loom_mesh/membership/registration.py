"""Decides when this node signs a Join, a Presence or a Departure."""

import math
from typing import NamedTuple

from msgspec.structs import replace

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT, count_due_misses
from loom_mesh.chain.admission import Ticket, compute_expiry_epoch, explain_unusable_invitation
from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.joins import create_join
from loom_mesh.chain.records import (
    Aggregate,
    Departure,
    Identity,
    Join,
    Kind,
    Presence,
    Profile,
    Topic,
    hash_public_key,
)
from loom_mesh.chain.registry import MAX_REGISTRY_SIZE
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum, count_hostile_nodes
from loom_mesh.membership.epoch_lengths import expects_reports, is_large_mesh
from loom_mesh.overlay.local_state import LocalState

MAX_UNVERIFIED_EPOCHS = 2  # On the claims of peers, a Presence may name an epoch this far beyond the ledger.
URGENT_MISS_COUNT = 5  # From this many misses on, no Presence waits for a draw.
CHURN_SUSPECT_SHARE = 0.03  # Of the registry. The presences of more suspects always do, since no body could hold them.
RETURN_COHORT_EPOCHS = 2  # Nodes whose removals are this close probably return at the same time.
DEPARTURE_RANGE_SIZE = 64
MAX_DEPARTURE_SENDER_COUNT = 16  # A range has a second collector if that leaves no more than this many.


class Applicant(NamedTuple):
    name: str
    ticket: Ticket | None
    profile: Profile


class Registration(NamedTuple):
    operation: Join | Presence
    author_count: float  # Bounds the nodes that have the same cause to send one now.
    sender_count: int = 1  # The nodes among which few senders are drawn. The next attendance clears most suspects.
    is_suspect: bool = False  # Its cause is this node's misses.
    is_endangered: bool = False  # Its misses have reached `URGENT_MISS_COUNT`.


def must_await_history(state: ChainState, node_id: int | None) -> bool:
    """Return whether a member without a vote log and its share of the old ledger must fetch that before it votes.

    Otherwise members that lose their disks one at a time would all count as recovered, and none would hold the ledger.
    """
    if node_id not in state.registry:
        return False
    holder_count = sum(other != node_id and not state.accounts[other].profile.lacks_history for other in state.registry)
    return holder_count < compute_quorum(len(state.registry))


def _count_returning_nodes(state: ChainState, node_id: int) -> int:
    """Half of them count, since their presences may take half of a body."""
    own_epoch = state.removal_epochs[node_id]
    return sum(abs(epoch - own_epoch) <= RETURN_COHORT_EPOCHS for epoch in state.removal_epochs.values()) // 2


def _is_mass_absence(local: LocalState, state: ChainState, suspect_count: int, is_congested: bool) -> bool:
    """Hostile nodes can miss heartbeats to dilute the draw, so they do not count unless the mesh `is_congested`."""
    node_count = len(state.registry)
    hostile_count = 0 if is_congested else count_hostile_nodes(node_count, local.rules.genesis.config.mesh)
    return is_large_mesh(state) and suspect_count > hostile_count + CHURN_SUSPECT_SHARE * node_count


def create_registration(
    local: LocalState,
    state: ChainState,
    applicant: Applicant,
    nonce: bytes,
    departure_epoch: int,
    lag_epochs: int = 0,
    is_congested: bool = False,
) -> Registration | None:
    """Return the operation, if any is due, that gets this node into the registry of `state` or keeps it there.

    `departure_epoch` is that of the latest Departure that this node signed before it restarted.
    `lag_epochs` is the mesh's lead over this node's tip. Each is a miss that `state` may not count yet.
    """
    latest_epoch = local.state.epoch + lag_epochs
    if is_large_mesh(state):  # Its evictions take long enough to wait for the misses in `state`.
        lag_epochs = max(0, latest_epoch - state.epoch)
    key, (name, ticket, profile) = local.key, applicant
    node_id = state.find_node_id(key.transport_key)
    needs_history = node_id not in state.registry and not state.has_history_quorum(len(state.registry) + 1)
    if node_id in state.banned or (needs_history and profile.lacks_history):
        return None
    if node_id is None:
        ticket = None if state.find_expired_account(hash_public_key(key.public_key)) else ticket
        join = create_join(local.run_id, key, name, ticket, state.epoch, profile, nonce)
        return Registration(join, MAX_REGISTRY_SIZE)
    if nonce and profile.lacks_history and must_await_history(state, node_id):
        return None  # A Presence without the nonce would cancel its misses, and departures would count on its vote.
    account, miss_limit = state.accounts[node_id], SUSPECT_MISS_COUNT - expects_reports(local)
    profile = replace(profile, tokens_per_second=profile.tokens_per_second or account.profile.tokens_per_second)
    departed = state.find_assignment(departure_epoch)
    if node_id not in state.registry:
        author_count = len(state.removal_epochs)
    elif (miss_count := state.missed_heartbeats.get(node_id, 0)) >= miss_limit:
        author_count = sum(count == miss_count for count in state.missed_heartbeats.values())
    elif (
        miss_count + lag_epochs >= miss_limit
        or nonce
        or account.profile != profile
        or (departed and account.presence_epoch < departed.base_epoch)
    ):
        author_count = len(state.registry)
    else:
        return None
    sender_count, miss_count = 1, state.missed_heartbeats.get(node_id, 0)
    due_count = count_due_misses(state, miss_count)
    if is_suspect := node_id in state.registry and miss_count + lag_epochs >= miss_limit:
        suspect_count = sum(count >= miss_count for count in state.missed_heartbeats.values())
        can_wait = due_count + lag_epochs < URGENT_MISS_COUNT and not expects_reports(local)
        can_wait |= _is_mass_absence(local, state, suspect_count, is_congested)
        sender_count += suspect_count * (can_wait and not (nonce or departed))
    elif node_id not in state.registry:
        sender_count = _count_returning_nodes(state, node_id)
    epoch = max(state.epoch, min(latest_epoch, state.epoch + MAX_UNVERIFIED_EPOCHS))
    presence = local.sign_operation(Presence(node_id, epoch, b"", profile, nonce))
    return Registration(presence, author_count, sender_count, is_suspect, due_count >= URGENT_MISS_COUNT)


def create_departure(local: LocalState, registry_index: int) -> Departure:
    epoch = local.state.assignments[-1].epoch
    return Departure(epoch, Aggregate(encode_mask(1 << registry_index), local.sign_vote(Topic(Kind.LEAVE, epoch), b"")))


def list_departure_collectors(assignment: Assignment, registry_index: int) -> tuple[int, ...]:
    """They aggregate the departures of one range of the registry."""
    range_count = math.ceil(len(assignment.registry) / DEPARTURE_RANGE_SIZE)
    size = 2 if 2 * range_count <= MAX_DEPARTURE_SENDER_COUNT else 1
    committees = assignment.draw_committees(range_count, size, "departures", is_public=True)
    return committees[registry_index // DEPARTURE_RANGE_SIZE] or assignment.relays[:1]


def explain_refused_admission(local: LocalState, ticket: Ticket | None) -> str | None:
    """Return why the chain would refuse every Join of this node."""
    state = local.state
    if local.node_id is not None:
        return None
    if expired := state.find_expired_account(hash_public_key(local.key.public_key)):
        return "its key is banned, or its ticket was revoked" if expired.is_banned else None
    if ticket is None or (ticket.issuer or local.rules.genesis.admission_key) != state.authority.admission_key:
        return "it has no ticket or invitation from the current admission key"
    if not (invitation := ticket.invitation):
        return None
    identity = Identity(local.key.public_key, local.key.transport_key, "")
    return explain_unusable_invitation(
        state, invitation, compute_expiry_epoch(local.rules.genesis, identity, invitation)
    )
