"""Credit periods and their receipts. A block needs at most about two receipts, whatever the group count.

The secret of a period hashes all of its results, and is never sent. The group attests the secret's public key, and
whoever signs under that key has therefore run every task of the period. See journal/credit-receipts.md
and journal/late-receipts.md.

The first receipt also supplies the commitments that the period's blocks lack, so that each task has a proof of its own.
"""

import math
import re
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from loom_mesh.chain.bitmaps import build_mask, decode_mask, encode_mask, select_members
from loom_mesh.chain.checkpoints import KEY_COMMITMENT_BYTES, create_commitment_salt, hash_update_key
from loom_mesh.chain.epoch_records import Assignment, Era, MergedEpoch
from loom_mesh.chain.records import (
    MAX_PERIOD_EPOCHS,
    MAX_TALLY_LENGTH,
    Certificate,
    EpochRange,
    Kind,
    Receipt,
    Tally,
    Topic,
)
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import ChainState, CreditPeriod
from loom_mesh.chain.thresholds import MAX_ATTESTER_COUNT
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import derive_update_key
from loom_mesh.crypto.schnorr import (
    create_recoverable_signature,
    create_short_signature,
    derive_update_scalar,
    recover_public_key,
    verify_schnorr_signature,
)

RECEIPTS_PER_BLOCK = 2
RECEIPTS_PER_IDLE_BLOCK = 4
CLAIMS_PER_EPOCH = 16  # A larger group spreads its claims over several epochs.
USUAL_CLAIM_EPOCHS = 4  # Of a group of 64. Its newcomers add an epoch only once they can fill one.
RECEIPT_DELAY_EPOCHS = 3  # From the last claim to the block with the receipt.
# Among thousands of nodes a receipt needs this much longer, so the longest periods are shorter by as much.
MAX_SPREAD_EPOCHS = 5
MAX_SMALL_PERIOD_EPOCHS = 3  # Credit then takes at most five epochs among `CLAIMS_PER_EPOCH` nodes, in any groups.
MAX_ATTEMPT_COUNT = 5  # Each attempt has other collectors.
PROOF_ATTEMPT = 2  # From this attempt on, members also submit a `LateProof`.
MAX_OMITTED_EPOCHS = 8  # A period reaches back over this many epochs whose updates their blocks omitted.


def count_claim_epochs(member_count: int) -> int:
    return min(math.ceil(member_count / CLAIMS_PER_EPOCH), max(USUAL_CLAIM_EPOCHS, member_count // CLAIMS_PER_EPOCH))


def count_attempt_epochs(period: CreditPeriod) -> int:
    return count_claim_epochs(len(period.members)) + RECEIPT_DELAY_EPOCHS


def locate_attempt(period: CreditPeriod, epoch: int) -> tuple[int, int]:
    """Return the attempt that `epoch` belongs to, negative before the first, and the offset of `epoch` in it."""
    return divmod(epoch - period.claim_epoch, count_attempt_epochs(period))


def _plan_period_epochs(era: Era) -> tuple[int, int]:
    """Return the epochs of a period, and those that its receipt may take beyond `RECEIPT_DELAY_EPOCHS`."""
    epoch_count = math.ceil(max(era.group_count / RECEIPTS_PER_BLOCK, era.candidate_count / CLAIMS_PER_EPOCH))
    if era.candidate_count <= CLAIMS_PER_EPOCH:
        return min(epoch_count, MAX_SMALL_PERIOD_EPOCHS), 0
    max_count = MAX_PERIOD_EPOCHS - MAX_OMITTED_EPOCHS
    period_epochs = min(epoch_count, max_count - MAX_SPREAD_EPOCHS)
    return period_epochs, min(epoch_count, max_count) - period_epochs


def count_period_epochs(assignment: Assignment) -> int:
    """Long periods save bytes in every block. A small mesh can afford prompt credit instead."""
    return _plan_period_epochs(assignment.era)[0]


def find_late_attempt(state: ChainState, period: CreditPeriod) -> int:
    """Return the attempt in which the members that train behind claim their credit, so that one receipt lists them all.

    Their backlog grows with the period, but the receipt must precede its expiry. Without tasks, nobody waits.
    """
    if not state.assignments[0].has_task:
        return 0
    epoch_count = min(len(period.epochs), count_period_epochs(state.assignments[0]))
    return min(epoch_count // count_attempt_epochs(period), MAX_ATTEMPT_COUNT - 2)


def count_credit_delay_epochs(assignment: Assignment) -> int:
    """Return the most epochs from a task of `assignment` to its credit, if the first attempt succeeds."""
    claim_epoch_count = count_claim_epochs(max(map(len, assignment.groups)))
    _, spread_epochs = _plan_period_epochs(assignment.era)
    return count_period_epochs(assignment) + claim_epoch_count + RECEIPT_DELAY_EPOCHS + spread_epochs


def is_expired(period: CreditPeriod, epoch: int) -> bool:
    """A period with a late attempt outlasts its claims, so that their receipts have time to spread and to wait."""
    is_long = len(period.epochs) >= count_attempt_epochs(period)
    return locate_attempt(period, epoch)[0] >= MAX_ATTEMPT_COUNT + is_long


def list_creditable_epochs(state: ChainState, period: CreditPeriod, node_id: int | None) -> list[int]:
    """Return the node's uncredited epochs of `period` that no ban in `state` voids."""
    if node_id is None or node_id not in period.members:
        return []
    epochs = select_members(period.epoch_mask ^ period.credited[period.members.index(node_id)], period.epochs)
    return [epoch for epoch in epochs if state.is_creditable(state.banned.get(node_id), epoch)]


def advance_periods(state: ChainState, merged: MergedEpoch, merged_groups: Container[int]) -> tuple[CreditPeriod, ...]:
    """Add the epoch of `merged` to the period of each merged group.

    A merged sketch proves that its attesters ran the earlier tasks of its residual, so omitted ones earn credit too.
    """
    assignment = merged.assignment
    epoch, era, epoch_count = assignment.epoch, assignment.era, count_period_epochs(assignment)
    periods = state.credit_periods
    kept = {(period.group, period.first_epoch): period for period in periods}
    latest = {period.group: period for period in periods}
    for group, start_epoch in enumerate(assignment.residual_start_epochs):
        if group not in merged_groups:
            continue
        first_epoch = max(start_epoch, epoch - MAX_OMITTED_EPOCHS)
        if (previous := latest.get(group)) and previous.first_epoch >= start_epoch:
            is_open = epoch <= previous.claim_epoch
            first_epoch = previous.first_epoch if is_open else max(first_epoch, previous.last_epoch + 1)
        members, claim_epoch = assignment.groups[group], epoch + (group - epoch) % epoch_count
        attester_count = len(era.get_attesters(group))
        if (extended := kept.get((group, first_epoch))) is None:
            masks = (0,) * len(members)
        elif extended.members == members:
            members, masks = extended.members, extended.credited
        else:  # Proofs and departed newcomers remain.
            credited = dict.fromkeys(members, 0) | dict(zip(extended.members, extended.credited, strict=True))
            members, masks = tuple(credited), tuple(credited.values())
        omitted = range(extended.last_epoch + 1 if extended else first_epoch, epoch + (not merged.commitments[group]))
        uncommitted_mask = build_mask(item - first_epoch for item in omitted)
        kept[group, first_epoch] = CreditPeriod(
            *(group, first_epoch, epoch, claim_epoch, members, attester_count, era.threshold, masks),
            uncommitted_mask=uncommitted_mask | (extended.uncommitted_mask if extended else 0),
            residual_start_epoch=start_epoch,
        )
    if not assignment.has_task or assignment.training_epoch == assignment.controls.final_epoch:
        # No task extends the open periods, and blocks without a delta have room for more receipts.
        open_periods = (period for period in kept.values() if period.claim_epoch >= epoch)
        for index, period in enumerate(sorted(open_periods, key=lambda period: period.claim_epoch)):
            claim_epoch = min(period.claim_epoch, epoch + index // RECEIPTS_PER_IDLE_BLOCK)
            kept[period.group, period.first_epoch] = replace(period, claim_epoch=claim_epoch)
    return tuple(kept.values())


def is_settled(period: CreditPeriod, epoch: int) -> bool:
    """Return whether the run can end. Members that the receipts lack prove their tasks after its last block.

    They get further attempts only if the receipts list fewer members than have attested the tasks.
    """
    credited_count = period.credited.count(period.epoch_mask)
    attempt_count = 1 if credited_count >= period.threshold else PROOF_ATTEMPT + 2
    is_overdue = locate_attempt(period, epoch)[0] >= attempt_count
    return credited_count == len(period.members) or (bool(period.key) and is_overdue)


def hash_period_results(change_hashes: Mapping[int, bytes], epochs: Iterable[int]) -> bytes:
    return hash_values("period", [(epoch, change_hashes[epoch]) for epoch in epochs])


def derive_period_secret(period: CreditPeriod, change_hashes: Mapping[int, bytes], epoch_mask: int) -> bytes:
    """Hash the results of the epochs of `period` that `epoch_mask` selects. `change_hashes` is by epoch."""
    return hash_period_results(change_hashes, select_members(epoch_mask, period.epochs))


def create_missing_commitments(period: CreditPeriod, change_hashes: Mapping[int, bytes]) -> bytes:
    """Return those of a first receipt. `change_hashes` is by epoch."""
    return b"".join(
        hash_update_key(create_commitment_salt(epoch, period.group), derive_update_key(change_hashes[epoch]))
        for epoch in period.uncommitted_epochs
    )


def split_commitments(period: CreditPeriod, receipt: Receipt) -> dict[int, bytes]:
    """Return those of a valid first receipt, by epoch."""
    starts = range(0, len(receipt.commitments), KEY_COMMITMENT_BYTES)
    commitments = (receipt.commitments[start : start + KEY_COMMITMENT_BYTES] for start in starts)
    return dict(zip(period.uncommitted_epochs, commitments, strict=True))


def get_period_topic(period: CreditPeriod) -> Topic:
    return Topic(Kind.CREDIT, period.last_epoch, period.first_epoch, period.group)


def build_receipt_message(run_id: bytes, receipt: Receipt) -> bytes:
    return hash_values("receipt", run_id, receipt.last_epoch, receipt.group, receipt.tally)


def sign_receipt(run_id: bytes, receipt: Receipt, secret: bytes) -> Receipt:
    """The chain knows the period's key unless `receipt` carries its attestation."""
    create_signature = create_recoverable_signature if receipt.attestation else create_short_signature
    signature = create_signature(derive_update_scalar(secret), build_receipt_message(run_id, receipt))
    return replace(receipt, signature=signature)


def create_tally(period: CreditPeriod, epoch_masks: Mapping[int, int]) -> Tally:
    """`epoch_masks` are by member index. Beyond a limit, the ranges with the fewest updates are omitted."""
    indices: defaultdict[tuple[int, int], list[int]] = defaultdict(list)  # By start and stop.
    for index, mask in epoch_masks.items():
        for match in re.finditer("1+", f"{mask:b}"[::-1]):
            indices[match.span()].append(index)
    complete_indices = indices.pop((0, len(period.epochs)), [])
    ranges = sorted(((*span, *items) for span, items in indices.items()), key=_count_range_updates, reverse=True)
    ranges = ranges[:MAX_TALLY_LENGTH]
    while _has_too_many_indices(period, ranges):
        ranges.pop()
    return Tally(encode_mask(build_mask(complete_indices)), tuple(ranges))


def _count_range_updates(epoch_range: EpochRange) -> int:
    return (epoch_range[1] - epoch_range[0]) * (len(epoch_range) - 2)


def _has_too_many_indices(period: CreditPeriod, ranges: Iterable[EpochRange]) -> bool:
    return sum(len(item) - 2 for item in ranges) > len(period.members)


def count_listed_updates(tally: Tally) -> int:
    """Rank the tallies of one period without its state. A complete member counts as the longest period."""
    complete_count = decode_mask(tally.complete_members).bit_count()
    return MAX_PERIOD_EPOCHS * complete_count + sum(map(_count_range_updates, tally.ranges))


def _is_padded(period: CreditPeriod, receipt: Receipt) -> bool:
    """Any member that ran the tasks can sign a receipt, and must not be able to fill a body with it."""
    tally, member_count = receipt.tally, len(period.members)
    signers = receipt.attestation.signers if receipt.attestation else b""
    return (
        len(tally.complete_members) > math.ceil(member_count / 8)
        or decode_mask(tally.complete_members).bit_length() > member_count
        or _has_too_many_indices(period, tally.ranges)
        or not all(start < stop <= len(period.epochs) for start, stop, *_ in tally.ranges)
        or any(index >= member_count for item in tally.ranges for index in item[2:])
        or len(signers) > MAX_ATTESTER_COUNT // 8
        or len(receipt.commitments) != bool(signers) * KEY_COMMITMENT_BYTES * period.uncommitted_mask.bit_count()
    )


def add_tally(period: CreditPeriod, receipt: Receipt) -> tuple[int, ...]:
    """Return `period.credited` with the updates that `receipt` lists. A padded receipt adds none.

    Nor does one that lists an update twice, which would inflate its `count_listed_updates`.
    """
    if _is_padded(period, receipt):
        return period.credited
    listed_masks = [0] * len(period.credited)
    for index in select_members(decode_mask(receipt.tally.complete_members), range(len(listed_masks))):
        listed_masks[index] = period.epoch_mask
    for start, stop, *indices in receipt.tally.ranges:
        range_mask = (1 << stop) - (1 << start)
        for index in indices:
            if listed_masks[index] & range_mask:
                return period.credited
            listed_masks[index] |= range_mask
    return tuple(credited | listed for credited, listed in zip(period.credited, listed_masks, strict=True))


def find_period(periods: Iterable[CreditPeriod], group: int, last_epoch: int) -> CreditPeriod | None:
    return next((item for item in periods if (item.group, item.last_epoch) == (group, last_epoch)), None)


def apply_receipt(verifier: Verifier, period: CreditPeriod, receipt: Receipt) -> CreditPeriod | None:
    """Return None if `receipt` is invalid or credits nothing new."""
    if (credited := add_tally(period, receipt)) == period.credited:
        return None
    key, message, is_valid = period.key, build_receipt_message(verifier.run_id, receipt), False
    if key:
        is_valid = verify_schnorr_signature(key, message, receipt.signature)
    elif receipt.attestation and (key := recover_public_key(message, receipt.signature)):
        certificate = Certificate(get_period_topic(period), key + receipt.commitments, receipt.attestation)
        is_valid = verifier.verify_certificate(certificate, period.attesters, period.threshold)
    return replace(period, key=key, credited=credited) if is_valid else None


def list_attested_periods(parent: ChainState, state: ChainState) -> list[CreditPeriod]:
    """Return the periods whose first receipt is in the block between the two states."""
    known = {(period.group, period.last_epoch) for period in parent.credit_periods if period.key}
    return [period for period in state.credit_periods if period.key and (period.group, period.last_epoch) not in known]


def is_valid_period_key(period: CreditPeriod, change_hashes: Mapping[int, bytes]) -> bool:
    return period.key == derive_update_key(derive_period_secret(period, change_hashes, period.epoch_mask))
