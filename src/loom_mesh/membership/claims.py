"""Claims credit for this node's results, and turns the claims of its group's members into receipts."""

import hmac
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.credit import (
    MAX_ATTEMPT_COUNT,
    count_claim_epochs,
    create_missing_commitments,
    create_tally,
    derive_period_secret,
    find_late_attempt,
    find_period,
    get_period_topic,
    locate_attempt,
    sign_receipt,
)
from loom_mesh.chain.reachability import is_public
from loom_mesh.chain.records import Aggregate, Receipt
from loom_mesh.chain.state import ChainState, CreditPeriod
from loom_mesh.chain.task_sizes import count_pacing_members
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import derive_update_key
from loom_mesh.membership.pool import needs_prompt_credit
from loom_mesh.network.messages import CLAIM_PROOF_BYTES, Claim
from loom_mesh.overlay.local_state import LocalState

COLLECTOR_COUNT = 2
PROMPT_RETRY_EPOCHS = 2  # In a small mesh, the second attempt starts this early if no receipt is spreading.


class TaskResult(NamedTuple):
    group: int
    change_hash: bytes


@dataclass
class _Collection:
    claims: dict[int, Claim] = field(default_factory=dict)  # The latest of each sender, unverified.
    votes: dict[int, bytes] = field(default_factory=dict)  # By attester; empty if its signature was invalid.


def list_collectors(state: ChainState, period: CreditPeriod, attempt: int) -> list[int]:
    """Only an attester with all results can check claims, so those that the task size suits come first.

    Among them, public ones come first, because every member can reach them. The late attempt starts again with the
    first of those that the chain shows to have all results.
    """
    order = shuffle_nodes(period.attesters, "collectors", period.last_epoch)
    registered = list(filter(set(state.registry).__contains__, order))
    profiles = {node_id: state.accounts[node_id].profile for node_id in registered}
    speeds = sorted((profile.tokens_per_second for profile in profiles.values()), reverse=True)
    pacing_speed = min(speeds[: count_pacing_members(period.threshold, period.attester_count)], default=0)
    registered.sort(key=lambda node_id: not is_public(profiles[node_id].reachability))
    registered.sort(key=lambda node_id: profiles[node_id].tokens_per_second < pacing_speed)
    if period.key and 0 < (late_attempt := find_late_attempt(state, period)) <= attempt:
        credited = dict(zip(period.members, period.credited, strict=True))
        registered.sort(key=lambda node_id: credited[node_id] != period.epoch_mask)
        attempt -= late_attempt
    indices = range(attempt * COLLECTOR_COUNT, (attempt + 1) * COLLECTOR_COUNT) if registered else ()
    return [registered[index % len(registered)] for index in indices]


def is_first_collector(state: ChainState, receipt: Receipt, node_id: int | None) -> bool:
    """Return whether `node_id` is the first collector of the current attempt for the period of `receipt`."""
    period = find_period(state.credit_periods, receipt.group, receipt.last_epoch)
    return period is not None and list_collectors(state, period, locate_attempt(period, state.epoch)[0])[:1] == [
        node_id
    ]


def _compute_proof(secret: bytes, node_id: int | None) -> bytes:
    return hash_values("claim", secret, node_id)[:CLAIM_PROOF_BYTES]


def _select_hashes(period: CreditPeriod, results: Mapping[int, TaskResult]) -> tuple[dict[int, bytes], int]:
    """Return the change hashes of `period` among `results`, and the mask of their epochs."""
    known = (epoch for epoch in period.epochs if epoch in results and results[epoch].group == period.group)
    hashes = {epoch: results[epoch].change_hash for epoch in known}
    return hashes, build_mask(epoch - period.first_epoch for epoch in hashes)


def _list_own_periods(local: LocalState) -> dict[int, CreditPeriod]:
    """Return the closed periods of this node's groups, by last epoch."""
    periods = (period for period in local.state.credit_periods if period.claim_epoch <= local.state.epoch)
    return {period.last_epoch: period for period in periods if local.node_id in period.members}


class DueClaim(NamedTuple):
    claim: Claim
    collectors: list[int]
    is_repeated: bool  # Its loss would cost every node a receipt, so the first collector gets a second copy.


class Claimant:
    """A member that keeps pace claims in every attempt. Later results share the receipt of the late attempt."""

    def __init__(self) -> None:
        # Both by last epoch.
        self._sent: dict[int, tuple[int, int]] = {}  # The attempt and epoch mask of the latest claim.
        self._prompt_masks: dict[int, int] = {}  # Of the claims that were in time for the first receipt.

    def _is_prompt(self, period: CreditPeriod, results: Mapping[int, TaskResult]) -> bool:
        return self._prompt_masks.get(period.last_epoch) == _select_hashes(period, results)[1]

    def list_deferred_periods(self, local: LocalState, results: Mapping[int, TaskResult]) -> list[CreditPeriod]:
        """Return those for which this node sends no proof, because the late attempt can still credit it."""
        state = local.state
        return [
            period
            for period in _list_own_periods(local).values()
            if period.key
            and 0 < locate_attempt(period, state.epoch)[0] <= find_late_attempt(state, period)
            and not self._is_prompt(period, results)
        ]

    def iterate_due_claims(
        self,
        local: LocalState,
        results: Mapping[int, TaskResult],
        is_training: bool,
        list_pending_periods: Callable[[], Iterable[CreditPeriod]],
    ) -> Iterator[DueClaim]:
        """Yield each claim once per attempt, and again when a late result adds to it.

        Each further claim costs a receipt. So a member that `is_training` behind claims what it has for the first
        receipt, and the rest once it has finished the tasks of the period.
        `list_pending_periods` includes the receipts and proofs that are on their way to a block.
        """
        state, periods = local.state, _list_own_periods(local)
        self._sent = {epoch: sent for epoch, sent in self._sent.items() if epoch in periods}
        self._prompt_masks = {epoch: mask for epoch, mask in self._prompt_masks.items() if epoch in periods}
        for last_epoch, period in periods.items():
            index, (attempt, offset) = period.members.index(local.node_id), locate_attempt(period, state.epoch)
            hashes, mask = _select_hashes(period, results)
            claim_epoch_count, late_attempt = count_claim_epochs(len(period.members)), find_late_attempt(state, period)
            is_due = offset >= (own_offset := index % claim_epoch_count) and attempt < MAX_ATTEMPT_COUNT
            if is_training and max(results, default=0) < last_epoch:
                is_due &= attempt == 0 and offset < claim_epoch_count and last_epoch not in self._sent
            is_early_retry = attempt == 0 and offset >= PROMPT_RETRY_EPOCHS and needs_prompt_credit(state)
            attempt += is_early_retry
            if not (is_due and mask & ~period.credited[index]) or self._sent.get(last_epoch) == (attempt, mask):
                continue
            if is_in_time := attempt == 0 and offset <= max(own_offset, claim_epoch_count - 2):
                self._prompt_masks[last_epoch] = mask
            elif late_attempt or is_early_retry:
                pending = find_period(list_pending_periods(), period.group, last_epoch) or period
                is_deferred = pending.key and attempt < late_attempt and not self._is_prompt(period, results)
                if is_deferred or not mask & ~pending.credited[index]:
                    continue
            self._sent[last_epoch], secret = (attempt, mask), derive_period_secret(period, hashes, mask)
            can_attest = mask == period.epoch_mask and index < period.attester_count and not period.key
            digest = derive_update_key(secret) + create_missing_commitments(period, hashes) if can_attest else b""
            vote = local.sign_vote(get_period_topic(period), digest) if can_attest else b""
            claim = Claim(last_epoch, mask, _compute_proof(secret, local.node_id), vote)
            yield DueClaim(claim, list_collectors(state, period, attempt), is_in_time and late_attempt > 0)


class ClaimCollector:
    def __init__(self) -> None:
        self._collections: defaultdict[int, _Collection] = defaultdict(_Collection)  # By the period's last epoch.

    def has_claims(self) -> bool:
        return bool(self._collections)

    def add_claim(self, local: LocalState, sender: int, claim: Claim) -> None:
        """The sender can be one epoch ahead of this node. The second copy of a claim omits its vote."""
        state = local.state
        if claim.last_epoch == state.epoch + 1:
            groups = list(state.assignments[0].groups)
        else:
            groups = [period.members for period in state.credit_periods if period.last_epoch == claim.last_epoch]
        if any(sender in members and local.node_id in members for members in groups):
            claims = self._collections[claim.last_epoch].claims
            claims[sender] = replace(claim, vote=claim.vote or claims.get(sender, claim).vote)

    def list_receipts(
        self, local: LocalState, results: Mapping[int, TaskResult], collected_epoch: int
    ) -> list[Receipt]:
        """Return receipts for the claims that the chain does not credit. Those up to `collected_epoch` have arrived."""
        state = local.state
        own_periods = {item.last_epoch: item for item in state.credit_periods if local.node_id in item.members}
        receipts = []
        for last_epoch, collection in list(self._collections.items()):
            if period := own_periods.get(last_epoch):
                hashes, mask = _select_hashes(period, results)
                if mask == period.epoch_mask and _is_receipt_due(local, period, collected_epoch):
                    receipts.append(_build_receipt(local, period, collection, hashes))
            elif last_epoch <= state.epoch:
                del self._collections[last_epoch]
        return list(filter(None, receipts))


def _is_receipt_due(local: LocalState, period: CreditPeriod, collected_epoch: int) -> bool:
    """It is once all members have been due in the current attempt. An earlier collector's claims can wait."""
    state, claim_epoch_count = local.state, count_claim_epochs(len(period.members))
    attempt, offset = locate_attempt(period, state.epoch)
    if attempt < 0 or (claim_epoch_count > 1 and offset - (state.epoch - collected_epoch) < claim_epoch_count - 1):
        return False
    can_wait = period.key and attempt < find_late_attempt(state, period)
    return not can_wait or (attempt > 0 and local.node_id in list_collectors(state, period, attempt))


def _build_receipt(
    local: LocalState, period: CreditPeriod, collection: _Collection, hashes: Mapping[int, bytes]
) -> Receipt | None:
    masks: dict[int, int] = {}  # By member index.
    for index, node_id in enumerate(period.members):
        if (claim := collection.claims.get(node_id)) and (
            mask := claim.epoch_mask & period.epoch_mask
        ) & ~period.credited[index]:
            expected_proof = _compute_proof(derive_period_secret(period, hashes, mask), node_id)
            if hmac.compare_digest(claim.proof, expected_proof):
                masks[index] = mask if mask == period.epoch_mask else mask & ~period.credited[index]
    if not masks:
        return None
    secret = derive_period_secret(period, hashes, period.epoch_mask)
    key, commitments = derive_update_key(secret), b"" if period.key else create_missing_commitments(period, hashes)
    attestation = None if period.key else _aggregate_votes(local, period, collection, key + commitments)
    if not (attestation or period.key == key):
        return None
    receipt = Receipt(period.last_epoch, period.group, create_tally(period, masks), b"", attestation, commitments)
    return sign_receipt(local.run_id, receipt, secret)


def _aggregate_votes(
    local: LocalState, period: CreditPeriod, collection: _Collection, digest: bytes
) -> Aggregate | None:
    """Verify each attester's signature at most once."""
    votes: dict[int, bytes] = {}
    for index, node_id in enumerate(period.attesters):
        if (claim := collection.claims.get(node_id)) and claim.vote and node_id not in collection.votes:
            is_valid = local.verifier.verify_vote([node_id], get_period_topic(period), digest, claim.vote)
            collection.votes[node_id] = claim.vote if is_valid else b""
        if vote := collection.votes.get(node_id):
            votes[index] = vote
        if len(votes) == period.threshold:
            signature = local.rules.scheme.combine_signatures(list(votes.values()))
            return Aggregate(encode_mask(build_mask(votes)), signature)
    return None
