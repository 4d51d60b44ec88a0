"""Edits the accounts and the registry: joins, presences, departures, evictions and bans."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from loom_mesh.chain.absence import EVICTION_MISS_COUNT, SUSPECT_MISS_COUNT, AbsenceEditor
from loom_mesh.chain.accounts import expire_account
from loom_mesh.chain.admission_ids import derive_admission_id
from loom_mesh.chain.bitmaps import decode_mask, select_members
from loom_mesh.chain.departures import MIN_REGISTRY_SIZE as MIN_REGISTRY_SIZE
from loom_mesh.chain.departures import select_departures, select_public_nodes
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.joins import create_possession_proof, get_credential
from loom_mesh.chain.node_ids import NodeIds
from loom_mesh.chain.records import (
    Certificate,
    Departure,
    ExpiredAccount,
    ExpiredBan,
    Join,
    Kind,
    Presence,
    Profile,
    Topic,
    hash_public_key,
)
from loom_mesh.chain.signing import Verifier, build_operation_message
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, Account, Ban, ChainState, Offence
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.crypto.signatures import SignatureScheme

# A block adds, and evicts, about these fractions of the registry at most. `chain.departures` limits departures.
GROWTH_DIVISOR = 8
EVICTION_DIVISOR = 16
MAX_REGISTRY_SIZE = 2**15
MAX_PENDING_EPOCHS = 12  # Relays hold an operation this long while it waits for room in a body.
MAX_SMALL_REGISTRY_SIZE = 16  # In such a mesh they do not, and a repetition of the operation spreads instead.
EXPIRY_MARGIN_EPOCHS = 128  # Beyond two eras, so that no draw, audit or credit period still names an expired account.


def list_leaving_nodes(state: ChainState, departure: Departure) -> list[int]:
    """Return the signers that are registered, and have signed no Presence since the base of the departure's epoch."""
    assignment = state.find_assignment(departure.epoch)
    return _list_leavers(state.accounts, state.registry, assignment, departure) if assignment else []


def _list_leavers(
    accounts: list[Account] | tuple[Account, ...], registry: Iterable[int], assignment: Assignment, departure: Departure
) -> list[int]:
    signers = set(select_members(decode_mask(departure.aggregate.signers), assignment.registry)).intersection(registry)
    return sorted(node_id for node_id in signers if accounts[node_id].presence_epoch < assignment.base_epoch)


def verify_departure(verifier: Verifier, state: ChainState, departure: Departure) -> bool:
    assignment = state.find_assignment(departure.epoch)
    certificate = Certificate(Topic(Kind.LEAVE, departure.epoch), b"", departure.aggregate)
    return assignment is not None and verifier.verify_certificate(certificate, assignment.registry, 1)


def count_join_epochs(state: ChainState) -> int:
    """Return the validity of an operation that adds a node to the registry: its way to a leader, and its wait there."""
    return RECENT_EPOCH_COUNT + (len(state.registry) > MAX_SMALL_REGISTRY_SIZE) * MAX_PENDING_EPOCHS


def count_valid_epochs(state: ChainState, registration: Join | Presence) -> int:
    """A registered node can name only an epoch that it knows, and must cancel its misses while its ledger is behind.

    A Presence from before its node's removal expires early, since its replay would register a node that has stopped.
    """
    if isinstance(registration, Join):
        return count_join_epochs(state)
    if (removal_epoch := state.removal_epochs.get(registration.node_id)) is None:
        return RECENT_EPOCH_COUNT + EVICTION_MISS_COUNT
    return count_join_epochs(state) if registration.epoch >= removal_epoch else RECENT_EPOCH_COUNT


class RegistryEditor:
    """Each `apply_*` method returns whether its operation is valid and changed the state."""

    def __init__(self, genesis: Genesis, scheme: SignatureScheme, state: ChainState) -> None:
        self._genesis, self._state = genesis, state
        self._accounts = list(state.accounts)
        self.verifier = Verifier(genesis.run_id, scheme, self._accounts)
        self.banned = dict(state.banned)
        self._registry = set(state.registry)
        self._credits = list(state.credits)
        self._removal_epochs = dict(state.removal_epochs)
        self._expired_accounts = dict(state.expired_accounts)
        self._used_invitations = {key: epoch for key, epoch in state.used_invitations.items() if epoch >= state.epoch}
        self._joined_keys: set[bytes] = set()
        self._joined_ids: dict[bytes, int] = {}  # By key hash.
        self._departures: list[tuple[Assignment, Departure]] = []
        self.absences = AbsenceEditor(self.verifier, state)

    def apply_join(self, join: Join) -> bool:
        state, invitation, key_hash = self._state, join.invitation, hash_public_key(join.public_key)
        if not (self._can_register(join.profile) and self._is_current(join)) or state.has_public_key(join.public_key):
            return False
        identity, expired = join.identity, state.find_expired_account(key_hash)
        keys = {identity.public_key, identity.transport_key}
        is_revoked = expired.is_banned if expired else invitation and invitation.invitation_id in self._used_invitations
        if is_revoked or keys & self._joined_keys or state.find_node_id(identity.transport_key) is not None:
            return False
        scheme = self.verifier.scheme
        if not (possession_proof := create_possession_proof(self._genesis, scheme, state, join, expired is None)):
            return False
        if expired:
            self._replace_expired_account(key_hash)
        elif invitation:
            self.revoke_invitation(invitation.invitation_id, invitation.expiry_epoch)
        node_id = self._allocate_node_id()
        admission_id = derive_admission_id(self._genesis.run_id, key_hash, expired, get_credential(join))
        self._accounts[node_id : node_id + 1] = [
            Account(identity, state.epoch, join.profile, join.nonce, possession_proof, admission_id)
        ]
        self._credits[node_id : node_id + 1] = [expired.credit if expired else 0]
        self._registry.add(node_id)
        self._joined_keys |= keys
        self._joined_ids[key_hash] = node_id
        return True

    def apply_presence(self, presence: Presence) -> bool:
        node_id, message = presence.node_id, build_operation_message(self._genesis.run_id, presence)
        if not (
            node_id < len(self._accounts)
            and node_id not in self.banned
            and self._accounts[node_id].presence_epoch < presence.epoch
            and self._is_current(presence)
            and (node_id in self._registry or self._can_register(presence.profile))
            and self.verifier.verify_message([node_id], message, presence.signature)
        ):
            return False
        account = self._accounts[node_id]
        self._accounts[node_id] = replace(
            account,
            presence_epoch=presence.epoch,
            profile=presence.profile,
            nonce=presence.nonce or account.nonce,
        )
        self._registry.add(node_id)
        self._removal_epochs.pop(node_id, None)
        self.absences.cancel_misses(node_id)
        return True

    def apply_departure(self, departure: Departure) -> bool:
        assignment = self._state.find_assignment(departure.epoch)
        if assignment is None or self._list_leavers().issuperset(list_leaving_nodes(self._state, departure)):
            return False
        if not verify_departure(self.verifier, self._state, departure):
            return False
        self._departures.append((assignment, departure))
        return True

    def add_credit(self, node_id: int, epochs: Sequence[int]) -> None:
        if ban := self.banned.get(node_id):
            epochs = [epoch for epoch in epochs if self._state.is_creditable(ban, epoch)]
        self._credits[node_id] += len(epochs)

    def add_key_credit(self, key_hash: bytes, update_count: int) -> None:
        """The key's account may have expired. The state keeps no task that a ban voids, so these count as epoch 0."""
        if (node_id := self._find_account(key_hash)) is not None:
            self.add_credit(node_id, [0] * update_count)
        for account in self._expired_accounts.get(key_hash[0], ()):
            if account.key_hash == key_hash:
                self._replace_expired_account(key_hash, replace(account, credit=account.credit + update_count))

    def copy_credit(self, state: ChainState) -> ChainState:
        return replace(state, credits=tuple(self._credits), expired_accounts=self._expired_accounts)

    def can_ban(self, node_id: int, offence: Offence) -> bool:
        """The first proved offence replaces a removal."""
        ban = self.banned.get(node_id)
        return ban is None or ban.offence == "removal" != offence

    def ban_nodes(self, node_ids: Iterable[int], offence: Offence) -> bool:
        bans = {node_id: Ban(offence, self._state.epoch + 1) for node_id in node_ids if self.can_ban(node_id, offence)}
        self.banned |= bans
        return bool(bans)

    def ban_key(self, key_hash: bytes) -> None:
        """Ban the key's account. A key without one can then never join, whatever its ticket."""
        if (node_id := self._find_account(key_hash)) is not None:
            self.ban_nodes([node_id], "removal")
        else:
            bucket = self._expired_accounts.get(key_hash[0], ())
            expired = next((item for item in bucket if item.key_hash == key_hash), ExpiredAccount(key_hash, 0, True))
            ban = expired.ban or ExpiredBan("removal", self._state.epoch + 1)
            self._replace_expired_account(key_hash, replace(expired, is_banned=True, ban=ban))

    def revoke_invitation(self, invitation_id: bytes, expiry_epoch: int) -> None:
        self._used_invitations[invitation_id] = max(expiry_epoch, self._used_invitations.get(invitation_id, 0))

    def build_state(self, state: ChainState, leader: int | None) -> ChainState:
        """Remove leaving, banned and absent nodes, and return `state` with the edited fields."""
        registry, leavers = set(self._registry), sorted(self._list_leavers())
        unavailable = {*self.banned, *self.absences.list_nodes_with_misses()}
        removed, leavers = select_departures(
            self._accounts, registry, registry.intersection(leavers), unavailable, len(self._state.candidates.nodes)
        )
        registry.difference_update(removed)
        if absent := self.absences.list_absent_nodes(leader):
            public_nodes = select_public_nodes(self._accounts, registry.difference(self.banned))
            if public_nodes and public_nodes.issubset(absent):  # Nodes behind NAT keep sending to a registered one.
                absent.remove(next(filter(public_nodes.__contains__, reversed(absent))))
        evicted = [node for node in dict.fromkeys([*self.banned, *absent]) if node in registry]
        eviction_limit = min(-(-len(registry) // EVICTION_DIVISOR), max(0, len(registry) - MIN_REGISTRY_SIZE))
        registry.difference_update(evicted[:eviction_limit])
        accounts, node_ids = tuple(self._accounts), NodeIds(sorted(registry))
        state = replace(  # Caches recognize an unchanged field by its identity.
            state,
            accounts=state.accounts if accounts == state.accounts else accounts,
            removal_epochs=self._removal_epochs | dict.fromkeys(sorted(self._registry - registry), state.epoch + 1),
            expired_accounts=self._expired_accounts,
            used_invitations=self._used_invitations,
            registry=state.registry if node_ids == state.registry else node_ids,
            retained_leavers=tuple(filter(registry.__contains__, sorted(leavers))),
            banned=self.banned,
            credits=tuple(self._credits),
        )
        return self.absences.build_state(state, leader)

    def _find_account(self, key_hash: bytes) -> int | None:
        """A Join of this block may have added the account, or taken its id."""
        node_id = self._joined_ids.get(key_hash, self._state.find_account_id(key_hash))
        is_current = node_id is not None and hash_public_key(self._accounts[node_id].identity.public_key) == key_hash
        return node_id if is_current else None

    def _can_register(self, profile: Profile) -> bool:
        if profile.lacks_history and not self._state.has_history_quorum(len(self._registry) + 1):
            return False
        if self._would_quorum_need_newcomer(profile):
            return False
        size = len(self._state.registry)
        return len(self._registry) < min(MAX_REGISTRY_SIZE, size + max(1, size // GROWTH_DIVISOR))

    def _would_quorum_need_newcomer(self, profile: Profile) -> bool:
        """Nothing shows that a newcomer can vote, so it waits for the evictions that lower the quorum, if any can."""
        state = self._state
        absent = self._registry.intersection(self.absences.list_nodes_with_misses(SUSPECT_MISS_COUNT))
        if not (absent and len(state.registry) > MIN_REGISTRY_SIZE):
            return False
        if state.roster.public_nodes and absent.issuperset(state.roster.public_nodes):  # The last one is never evicted.
            return False
        return len(state.registry) - len(absent) < compute_quorum(len(self._registry) + 1)

    def _is_current(self, operation: Join | Presence) -> bool:
        return 0 <= self._state.epoch - operation.epoch < count_valid_epochs(self._state, operation)

    def _allocate_node_id(self) -> int:
        """Expire the account that left first and return its id, or return a new id if it left too recently."""
        node_id, removal_epoch = next(iter(self._removal_epochs.items()), (0, self._state.epoch))
        if self._state.epoch - removal_epoch < 2 * self._genesis.config.mesh.era_epochs + EXPIRY_MARGIN_EPOCHS:
            return len(self._accounts)
        del self._removal_epochs[node_id]
        expired = expire_account(self._accounts[node_id], self._credits[node_id], self.banned.pop(node_id, None))
        self._replace_expired_account(expired.key_hash, expired)
        return node_id

    def _replace_expired_account(self, key_hash: bytes, *replacement: ExpiredAccount) -> None:
        others = (account for account in self._expired_accounts.get(key_hash[0], ()) if account.key_hash != key_hash)
        self._expired_accounts[key_hash[0]] = (*others, *replacement)

    def _list_leavers(self) -> set[int]:
        """A Presence cancels a departure in the same block, whichever comes first."""
        return {node for item in self._departures for node in _list_leavers(self._accounts, self._registry, *item)}
