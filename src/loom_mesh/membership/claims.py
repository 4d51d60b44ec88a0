"""Claims credit for this node's results, and turns the claims of its group's members into receipts."""

import hmac
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.credit import (
    build_receipt_message,
    count_claim_epochs,
    derive_period_secret,
    get_period_topic,
    locate_attempt,
)
from loom_mesh.chain.reachability import is_public
from loom_mesh.chain.records import MAX_TALLY_LENGTH, Aggregate, Receipt
from loom_mesh.chain.state import ChainState, CreditPeriod
from loom_mesh.chain.task_sizes import count_pacing_members
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import derive_update_key, sign_with_update
from loom_mesh.network.messages import CLAIM_PROOF_BYTES, Claim
from loom_mesh.overlay.local_state import LocalState

COLLECTOR_COUNT = 2


class TaskResult(NamedTuple):
    group: int
    change_hash: bytes


@dataclass
class _Collection:
    claims: dict[int, Claim] = field(default_factory=dict)  # The latest of each sender, unverified.
    votes: dict[int, bytes] = field(default_factory=dict)  # By attester; empty if its signature was invalid.


def list_collectors(state: ChainState, period: CreditPeriod, attempt: int) -> list[int]:
    """Only an attester with all results can check claims, so those that the task size suits come first.

    Among them, public ones come first, because every member can reach them.
    """
    order = shuffle_nodes(period.attesters, "collectors", period.last_epoch)
    registered = list(filter(set(state.registry).__contains__, order))
    profiles = {node_id: state.accounts[node_id].profile for node_id in registered}
    speeds = sorted((profile.tokens_per_second for profile in profiles.values()), reverse=True)
    pacing_speed = min(speeds[: count_pacing_members(period.threshold, period.attester_count)], default=0)
    registered.sort(key=lambda node_id: not is_public(profiles[node_id].reachability))
    registered.sort(key=lambda node_id: profiles[node_id].tokens_per_second < pacing_speed)
    indices = range(attempt * COLLECTOR_COUNT, (attempt + 1) * COLLECTOR_COUNT) if registered else ()
    return [registered[index % len(registered)] for index in indices]


def is_first_collector(state: ChainState, receipt: Receipt, node_id: int | None) -> bool:
    """Return whether `node_id` is the first collector of the current attempt for the period of `receipt`."""
    periods = (
        item for item in state.credit_periods if (item.last_epoch, item.group) == (receipt.last_epoch, receipt.group)
    )
    return any(list_collectors(state, item, locate_attempt(item, state.epoch)[0])[:1] == [node_id] for item in periods)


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


class Claimant:
    def __init__(self) -> None:
        self._sent: dict[int, tuple[int, int]] = {}  # By last epoch: the attempt and epoch mask of the latest claim.

    def iterate_due_claims(
        self, local: LocalState, results: Mapping[int, TaskResult], is_training: bool
    ) -> Iterator[tuple[list[int], Claim]]:
        """Yield each claim with its receivers: once per attempt, and again when a late result adds to it.

        Each further claim costs a receipt, so a member that `is_training` first finishes the tasks of the period.
        """
        periods = _list_own_periods(local)
        self._sent = {epoch: sent for epoch, sent in self._sent.items() if epoch in periods}
        for last_epoch, period in periods.items():
            index, (attempt, offset) = period.members.index(local.node_id), locate_attempt(period, local.state.epoch)
            hashes, mask = _select_hashes(period, results)
            is_due = offset >= index % count_claim_epochs(len(period.members))
            is_due &= not is_training or max(results, default=0) >= last_epoch
            if is_due and mask & ~period.credited[index] and self._sent.get(last_epoch) != (attempt, mask):
                self._sent[last_epoch], secret = (attempt, mask), derive_period_secret(period, hashes, mask)
                can_attest = mask == period.epoch_mask and index < period.attester_count and not period.key
                vote = local.sign_vote(get_period_topic(period), derive_update_key(secret)) if can_attest else b""
                claim = Claim(last_epoch, mask, _compute_proof(secret, local.node_id), vote)
                yield list_collectors(local.state, period, attempt), claim


class ClaimCollector:
    def __init__(self) -> None:
        self._collections: defaultdict[int, _Collection] = defaultdict(_Collection)  # By the period's last epoch.

    def add_claim(self, local: LocalState, sender: int, claim: Claim) -> None:
        """The sender can be one epoch ahead of this node."""
        state = local.state
        if claim.last_epoch == state.epoch + 1:
            groups = list(state.assignments[0].groups)
        else:
            groups = [period.members for period in state.credit_periods if period.last_epoch == claim.last_epoch]
        if any(sender in members and local.node_id in members for members in groups):
            self._collections[claim.last_epoch].claims[sender] = claim

    def list_receipts(self, local: LocalState, results: Mapping[int, TaskResult]) -> list[Receipt]:
        """Return receipts for the claims that the chain does not credit, once all members have been due."""
        state = local.state
        own_periods = {item.last_epoch: item for item in state.credit_periods if local.node_id in item.members}
        receipts = []
        for last_epoch, collection in list(self._collections.items()):
            if period := own_periods.get(last_epoch):
                hashes, mask = _select_hashes(period, results)
                is_due = state.epoch >= period.claim_epoch + count_claim_epochs(len(period.members)) - 1
                if is_due and mask == period.epoch_mask:
                    receipts.append(_build_receipt(local, period, collection, hashes))
            elif last_epoch <= state.epoch:
                del self._collections[last_epoch]
        return list(filter(None, receipts))


def _build_receipt(
    local: LocalState, period: CreditPeriod, collection: _Collection, hashes: Mapping[int, bytes]
) -> Receipt | None:
    indices: defaultdict[int, list[int]] = defaultdict(list)  # By epoch mask.
    for index, node_id in enumerate(period.members):
        if (claim := collection.claims.get(node_id)) and (
            mask := claim.epoch_mask & period.epoch_mask
        ) & ~period.credited[index]:
            expected_proof = _compute_proof(derive_period_secret(period, hashes, mask), node_id)
            if hmac.compare_digest(claim.proof, expected_proof):
                indices[mask].append(index)
    masks = sorted(indices, key=lambda mask: -len(indices[mask]))[:MAX_TALLY_LENGTH]
    tally = tuple((mask, encode_mask(build_mask(indices[mask]))) for mask in masks)
    secret = derive_period_secret(period, hashes, period.epoch_mask)
    key = derive_update_key(secret)
    attestation = None if period.key or not tally else _aggregate_votes(local, period, collection, key)
    if not (tally and (attestation or period.key == key)):
        return None
    fields = period.last_epoch, period.group, tally
    signature = sign_with_update(secret, build_receipt_message(local.run_id, Receipt(*fields, b"")))
    return Receipt(*fields, signature, key if attestation else b"", attestation)


def _aggregate_votes(local: LocalState, period: CreditPeriod, collection: _Collection, key: bytes) -> Aggregate | None:
    """Verify each attester's signature at most once."""
    votes: dict[int, bytes] = {}
    for index, node_id in enumerate(period.attesters):
        if (claim := collection.claims.get(node_id)) and claim.vote and node_id not in collection.votes:
            is_valid = local.verifier.verify_vote([node_id], get_period_topic(period), key, claim.vote)
            collection.votes[node_id] = claim.vote if is_valid else b""
        if vote := collection.votes.get(node_id):
            votes[index] = vote
        if len(votes) == period.threshold:
            signature = local.rules.scheme.combine_signatures(list(votes.values()))
            return Aggregate(encode_mask(build_mask(votes)), signature)
    return None
