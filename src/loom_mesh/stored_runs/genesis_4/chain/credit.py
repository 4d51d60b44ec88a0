"""Credit periods and their receipts. A block needs at most about two receipts, whatever the group count.

The secret of a period hashes all of its results, and is never sent. The group attests the secret's public key, and
whoever signs under that key has therefore run every task of the period. See journal/credit-receipts.md.
"""

import math
from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import derive_update_key, verify_update_signature
from loom_mesh.stored_runs.genesis_4.chain.bitmaps import decode_mask, select_members
from loom_mesh.stored_runs.genesis_4.chain.records import MAX_PERIOD_EPOCHS, Certificate, Kind, Receipt, Topic
from loom_mesh.stored_runs.genesis_4.chain.signing import Verifier
from loom_mesh.stored_runs.genesis_4.chain.state import Assignment, ChainState, CreditPeriod
from loom_mesh.stored_runs.genesis_4.chain.thresholds import MAX_ATTESTER_COUNT

RECEIPTS_PER_BLOCK = 2
CLAIMS_PER_EPOCH = 16  # A larger group spreads its claims over several epochs.
RECEIPT_DELAY_EPOCHS = 3  # From the last claim to the block with the receipt.
MAX_ATTEMPT_COUNT = 5  # Each attempt has other collectors.
PROOF_ATTEMPT = 2  # From this attempt on, members also submit a `ResultProof`.
MAX_OMITTED_EPOCHS = 8  # A period reaches back over this many epochs whose updates their blocks omitted.


def count_claim_epochs(member_count: int) -> int:
    return math.ceil(member_count / CLAIMS_PER_EPOCH)


def locate_attempt(period: CreditPeriod, epoch: int) -> tuple[int, int]:
    """Return the attempt that `epoch` belongs to, negative before the first, and the offset of `epoch` in it."""
    return divmod(epoch - period.claim_epoch, count_claim_epochs(len(period.members)) + RECEIPT_DELAY_EPOCHS)


def count_period_epochs(assignment: Assignment) -> int:
    """Long periods save bytes in every block. A small mesh can afford prompt credit instead."""
    era = assignment.era
    epoch_count = math.ceil(max(era.group_count / RECEIPTS_PER_BLOCK, era.candidate_count / CLAIMS_PER_EPOCH))
    return min(epoch_count, MAX_PERIOD_EPOCHS - MAX_OMITTED_EPOCHS)


def _is_closed_by_upgrade(state: ChainState, assignment: Assignment, period: CreditPeriod) -> bool:
    """A node of release 0.2.0 exits at the upgrade, and could not derive the secret of a period that grew after it."""
    if state.has_protocol_2 and not assignment.settings.has_protocol_2:
        return True
    result = state.merged_results.get((period.group, period.last_epoch))
    return result is not None and result.awaits_period_key


def advance_periods(
    state: ChainState, assignment: Assignment, merged_groups: Container[int]
) -> tuple[CreditPeriod, ...]:
    """Add the epoch of `assignment` to the period of each merged group, and delete expired periods.

    A merged sketch proves that its attesters ran the earlier tasks of its residual, so omitted ones earn credit too.
    """
    epoch, era, epoch_count = assignment.epoch, assignment.era, count_period_epochs(assignment)
    periods, has_protocol_2 = state.credit_periods, state.has_protocol_2
    kept = {
        (item.group, item.first_epoch): item for item in periods if locate_attempt(item, epoch)[0] < MAX_ATTEMPT_COUNT
    }
    latest = {period.group: period for period in periods}
    for group, start_epoch in enumerate(assignment.residual_start_epochs):
        if group not in merged_groups:
            continue
        first_epoch = max(start_epoch, epoch - MAX_OMITTED_EPOCHS)
        if (previous := latest.get(group)) and previous.first_epoch >= start_epoch:
            is_open = epoch <= previous.claim_epoch and not _is_closed_by_upgrade(state, assignment, previous)
            first_epoch = previous.first_epoch if is_open else max(first_epoch, previous.last_epoch + 1)
        members, claim_epoch = assignment.groups[group], epoch + (group - epoch) % epoch_count
        attester_count = len(era.get_attesters(group))
        credited = dict.fromkeys(members, 0)
        if has_protocol_2 and (extended := kept.get((group, first_epoch))):  # Proofs and departed newcomers remain.
            credited.update(zip(extended.members, extended.credited, strict=True))
        members, masks = tuple(credited), tuple(credited.values())
        kept[group, first_epoch] = CreditPeriod(
            group, first_epoch, epoch, claim_epoch, members, attester_count, era.threshold, masks
        )
    return tuple(kept.values())


def is_settled(period: CreditPeriod, epoch: int, has_protocol_2: bool) -> bool:
    """Return whether every member has all credit, or some has and the others have had time for receipts and proofs."""
    is_overdue = locate_attempt(period, epoch)[0] >= PROOF_ATTEMPT + 2 * has_protocol_2
    return set(period.credited) == {period.epoch_mask} or (bool(period.key) and is_overdue)


def hash_period_results(change_hashes: Mapping[int, bytes], epochs: Iterable[int]) -> bytes:
    return hash_values("period", [(epoch, change_hashes[epoch]) for epoch in epochs])


def derive_period_secret(period: CreditPeriod, change_hashes: Mapping[int, bytes], epoch_mask: int) -> bytes:
    """Hash the results of the epochs of `period` that `epoch_mask` selects. `change_hashes` is by epoch."""
    return hash_period_results(change_hashes, select_members(epoch_mask, period.epochs))


def get_period_topic(period: CreditPeriod) -> Topic:
    return Topic(Kind.CREDIT, period.last_epoch, period.first_epoch, period.group)


def build_receipt_message(run_id: bytes, receipt: Receipt) -> bytes:
    return hash_values("receipt", run_id, receipt.last_epoch, receipt.group, receipt.tally)


def add_tally(period: CreditPeriod, receipt: Receipt) -> tuple[int, ...]:
    """Return `period.credited` with the updates that `receipt` lists."""
    credited = list(period.credited)
    for epoch_mask, members in receipt.tally:
        for index in select_members(decode_mask(members), range(len(credited))):
            credited[index] |= epoch_mask & period.epoch_mask
    return tuple(credited)


def _is_padded(period: CreditPeriod, receipt: Receipt) -> bool:
    """Any member that ran the tasks can sign a receipt, and must not be able to fill a body with it."""
    listed_mask = 0
    for _, members in receipt.tally:
        if not (mask := decode_mask(members)) or mask & listed_mask:
            return True
        listed_mask |= mask
    signers = receipt.attestation.signers if receipt.attestation else b""
    return bool(listed_mask >> len(period.members)) or len(signers) > MAX_ATTESTER_COUNT // 8


def apply_receipt(verifier: Verifier, period: CreditPeriod, receipt: Receipt) -> CreditPeriod | None:
    """Return None if `receipt` is invalid or credits nothing new."""
    key, credited = period.key or receipt.key, add_tally(period, receipt)
    message = build_receipt_message(verifier.run_id, receipt)
    if (
        credited == period.credited
        or _is_padded(period, receipt)
        or not verify_update_signature(key, message, receipt.signature)
    ):
        return None
    is_attested = period.key or (
        receipt.attestation
        and verifier.verify_certificate(
            Certificate(get_period_topic(period), key, receipt.attestation), period.attesters, period.threshold
        )
    )
    return replace(period, key=key, credited=credited) if is_attested else None


def list_attested_periods(parent: ChainState, state: ChainState) -> list[CreditPeriod]:
    """Return the periods whose first receipt is in the block between the two states."""
    known = {(period.group, period.last_epoch) for period in parent.credit_periods if period.key}
    return [period for period in state.credit_periods if period.key and (period.group, period.last_epoch) not in known]


def is_valid_period_key(period: CreditPeriod, change_hashes: Mapping[int, bytes]) -> bool:
    return period.key == derive_update_key(derive_period_secret(period, change_hashes, period.epoch_mask))
