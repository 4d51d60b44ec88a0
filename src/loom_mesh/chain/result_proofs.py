"""Credit that needs no other member of the group.

The commitment of a merged update covers a public key whose secret is the update's `change_hash`. That
hash depends on every task since the group's offset was cleared, so one signature proves all of them. See
journal/bugs/credit-needs-absent-peers.md.
"""

from collections import Counter

from msgspec.structs import replace

from loom_mesh.chain.bitmaps import build_mask, select_members
from loom_mesh.chain.checkpoints import create_commitment_salt, hash_update_key
from loom_mesh.chain.credit import list_creditable_epochs
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.open_credit import (
    CURRENT_RUN,
    MAX_PRESENT_VISIT_COUNT,
    add_commitments,
    add_witnessed_commitments,
    delay_expiry,
    get_visit_count,
    get_window,
    has_commitment,
    list_owned_epochs,
    read_commitments,
    read_owners,
    read_witnessed_commitments,
    remove_owned_tasks,
    replace_rows,
)
from loom_mesh.chain.records import COMMITMENT_BYTES, PARTNER_TAG_BYTES, Forgery, LateProof, OpenTasks, hash_statement
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import ChainState, CreditPeriod
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import verify_update_signature
from loom_mesh.crypto.schnorr import recover_public_key


def lacks_commitment(state: ChainState, epoch: int, group: int) -> bool:
    """Return whether an update awaits credit that no proof can give, as when its block lacks a merged slice."""
    return (
        state.find_merged_epoch(epoch) is not None
        and not has_commitment(state, epoch, group)
        and any(
            period.group == group and epoch in period.epochs and min(period.credited) < period.epoch_mask
            for period in state.credit_periods
        )
    )


def verify_attested_commitment(verifier: Verifier, assignment: Assignment, item: Forgery) -> bool:
    return (
        item.attestation.topic.index == 0
        and len(item.statement.commitments) == COMMITMENT_BYTES
        and item.attestation.digest == hash_statement(item.statement)
        and verifier.verify_attestation(assignment, item.attestation)
    )


def add_attested_commitment(verifier: Verifier, state: ChainState, item: Forgery) -> ChainState | None:
    """Return None unless `item` is valid and supplies a commitment that `state` lacks."""
    epoch, group = item.attestation.topic.epoch, item.attestation.topic.group
    assignment = state.find_assignment(epoch) if lacks_commitment(state, epoch, group) else None
    if assignment is None or not verify_attested_commitment(verifier, assignment, item):
        return None
    return add_commitments(state, assignment, {group: item.statement.commitments})


def build_late_proof_message(key_hash: bytes, witnessed_commitments: bytes = b"", partners: bytes = b"") -> bytes:
    """It names no run, because the signing key belongs to one task, and a successor accepts the same proof."""
    additions = (witnessed_commitments, partners) if witnessed_commitments or partners else ()
    return hash_values("late proof", key_hash, *additions)


def derive_partner_tag(row: OpenTasks, epoch: int, key_hash: bytes) -> bytes:
    """The commitment is newer than every owner's key, so nobody can choose a key with the tag of another."""
    return hash_values("partner", read_commitments(row).get(epoch, b""), key_hash)[:PARTNER_TAG_BYTES]


def recover_update_key(proof: LateProof) -> bytes:
    """Return the key under which `proof` is signed, or empty bytes."""
    message = build_late_proof_message(proof.key_hash, proof.witnessed_commitments, proof.partners)
    if proof.key:
        return proof.key if verify_update_signature(proof.key, message, proof.signature) else b""
    return recover_public_key(message, proof.signature)


def opens_commitment(proof: LateProof, row: OpenTasks) -> bool:
    if row.group != proof.group or proof.epoch not in get_window(row):
        return False
    commitment = read_commitments(row).get(proof.epoch) or read_witnessed_commitments(row).get(proof.epoch)
    if not (commitment and (key := recover_update_key(proof))):
        return False
    return commitment == hash_update_key(create_commitment_salt(proof.epoch, proof.group), key)


def count_visits(state: ChainState, proof: LateProof) -> int:
    """Return how many visits count towards the expiry of the tasks that `proof` covers."""
    key_hash = proof.key_hash
    rows = (row for row in state.open_tasks if key_hash in row.visit_counts and opens_commitment(proof, row))
    covered = (row for row in rows if any(epoch <= proof.epoch for epoch in list_owned_epochs(row, key_hash)))
    return max((get_visit_count(row, key_hash) for row in covered), default=0)


def is_proof_expiring(state: ChainState, proof: LateProof) -> bool:
    """Return whether the next visit can expire the tasks that `proof` covers."""
    return count_visits(state, proof) >= MAX_PRESENT_VISIT_COUNT - 1


def _credit_period(state: ChainState, period: CreditPeriod, proof: LateProof, first_epoch: int) -> CreditPeriod:
    for index, node_id in enumerate(period.members):
        if state.get_key_hash(node_id) == proof.key_hash:
            epochs = (
                item for item in list_creditable_epochs(state, period, node_id) if first_epoch <= item <= proof.epoch
            )
            mask = period.credited[index] | build_mask(epoch - period.first_epoch for epoch in epochs)
            return replace(period, credited=(*period.credited[:index], mask, *period.credited[index + 1 :]))
    return period


def _list_open_epochs(state: ChainState, row: OpenTasks) -> set[int]:
    """Return those in which any member of the row's group has an uncredited task."""
    epochs = {epoch for mask in set(read_owners(row).values()) for epoch in select_members(mask, get_window(row))}
    for period in state.credit_periods if row.run_prefix == CURRENT_RUN else ():
        for mask in set(period.credited) if period.group == row.group else ():
            epochs.update(select_members(period.epoch_mask ^ mask, period.epochs))
    return epochs


def _list_partners(row: OpenTasks, proof: LateProof) -> list[bytes]:
    if not proof.partners or row.run_prefix == CURRENT_RUN:
        return []
    tags = {
        proof.partners[start : start + PARTNER_TAG_BYTES] for start in range(0, len(proof.partners), PARTNER_TAG_BYTES)
    }
    return [key_hash for key_hash in read_owners(row) if derive_partner_tag(row, proof.epoch, key_hash) in tags]


def _apply_to_row(state: ChainState, proof: LateProof, row: OpenTasks) -> tuple[ChainState, Counter[bytes]] | None:
    epochs = [epoch for epoch in list_owned_epochs(row, proof.key_hash) if epoch <= proof.epoch]
    remainder, task_counts = remove_owned_tasks(row, [proof.key_hash, *_list_partners(row, proof)], proof.epoch)
    if row.run_prefix == CURRENT_RUN:
        periods = list(state.credit_periods)
        for index, previous in enumerate(state.credit_periods):
            if previous.group == proof.group:
                periods[index] = _credit_period(state, previous, proof, row.first_epoch)
                task_counts[proof.key_hash] += (sum(periods[index].credited) - sum(previous.credited)).bit_count()
        proved_tasks = (*state.proved_tasks, *((proof.key_hash, epoch) for epoch in epochs))
        state = replace(state, credit_periods=tuple(periods), proved_tasks=proved_tasks)
    if packed := proof.witnessed_commitments:
        remainder = add_witnessed_commitments(remainder, packed, proof.epoch, _list_open_epochs(state, remainder))
    if not task_counts.total() and remainder == row:
        return None
    return replace_rows(state, (remainder if item is row else item for item in state.open_tasks)), task_counts


def remove_proved_tasks(state: ChainState, proof: LateProof) -> tuple[ChainState, Counter[bytes]] | None:
    """Return `state` without the tasks that `proof` covers, and their count by key hash, or None if nothing changes."""
    results = (_apply_to_row(state, proof, row) for row in state.open_tasks if opens_commitment(proof, row))
    if (result := next(filter(None, results), None)) is None:
        return None
    return (delay_expiry(result[0]), result[1]) if is_proof_expiring(state, proof) else result
