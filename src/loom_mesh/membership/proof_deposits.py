"""A lost store takes the results with it, so each node deposits the proof of every task with a neighbor.

A proof verifies itself and credits only its owner, so neither side trusts the other. The holder submits it only if the
owner registers with a new recovery nonce, or stays present without a proof.
See journal/bugs/lost-store-loses-credit.md.
"""

from collections.abc import Iterable, Iterator

from loom_mesh.chain.credit import MAX_OMITTED_EPOCHS, list_creditable_epochs
from loom_mesh.chain.open_credit import CURRENT_RUN, get_visit_count, iterate_owned_tasks
from loom_mesh.chain.records import LateProof, OpenTasks, Record
from loom_mesh.chain.result_proofs import remove_proved_tasks
from loom_mesh.chain.state import ChainState

HOLDER_COUNT = 2  # They alternate. A proof covers the earlier tasks of its row, so a failed holder costs one task.
MAX_OWNER_COUNT = 64  # Those that never return accumulate, so the earliest is dropped.
MAX_DEPOSITS_PER_OWNER = 96  # More than the open tasks of a member that trains behind.
OWNERS_PER_EPOCH = 8  # In a successor, the owners prove their inherited tasks first, at this rate or faster.
OVERDUE_VISIT_COUNT = 2  # At least 32 blocks before the tasks expire.
OVERDUE_INHERITED_EPOCH = 64


class Deposit(Record, frozen=True):
    proof: LateProof
    nonce: bytes  # Of the owner's account when the proof arrived.


def _get_nonce(state: ChainState, key_hash: bytes) -> bytes:
    node_id = state.find_account_id(key_hash)
    return b"" if node_id is None else state.accounts[node_id].nonce


def _list_open_tasks(state: ChainState, key_hash: bytes) -> set[tuple[int, int]]:
    """Return the group and the epoch of each, in any run."""
    node_id = state.find_account_id(key_hash)
    tasks = {(row.group, epoch) for row, epochs in iterate_owned_tasks(state, key_hash) for epoch in epochs}
    for period in state.credit_periods:
        tasks.update((period.group, epoch) for epoch in list_creditable_epochs(state, period, node_id))
    return tasks


def _is_overdue(state: ChainState, row: OpenTasks, key_hash: bytes) -> bool:
    """A damaged store can keep its vote log. Visits count how long the owner of a current row has been present."""
    if row.run_prefix == CURRENT_RUN:
        return get_visit_count(row, key_hash) >= OVERDUE_VISIT_COUNT
    return state.epoch >= OVERDUE_INHERITED_EPOCH and state.find_account_id(key_hash) in state.registry


def _iterate_covering_proofs(state: ChainState, deposits: Iterable[Deposit]) -> Iterator[LateProof]:
    """Yield the valid proofs that no later one makes redundant."""
    for proof in sorted((item.proof for item in deposits), key=lambda proof: -proof.epoch):
        if result := remove_proved_tasks(state, proof):
            state = result[0]
            yield proof


class ProofDeposits:
    def __init__(self, deposits: Iterable[Deposit]) -> None:
        self._deposits: dict[bytes, dict[LateProof, Deposit]] = {}  # By key hash, the latest depositor last.
        for deposit in deposits:
            self._deposits.setdefault(deposit.proof.key_hash, {})[deposit.proof] = deposit

    def list_deposits(self) -> list[Deposit]:
        return [deposit for deposits in self._deposits.values() for deposit in deposits.values()]

    def add_proof(self, state: ChainState, sender: int, proof: LateProof) -> None:
        """An owner's proof precedes its commitment, so only one that a leaver passes on is verified now."""
        if proof.key_hash != state.get_key_hash(sender) and not remove_proved_tasks(state, proof):
            return
        deposits = self._deposits[proof.key_hash] = self._deposits.pop(proof.key_hash, {})
        if len(deposits) < MAX_DEPOSITS_PER_OWNER:
            deposits.setdefault(proof, Deposit(proof, _get_nonce(state, proof.key_hash)))
        if len(self._deposits) > MAX_OWNER_COUNT:
            del self._deposits[next(iter(self._deposits))]

    def drop_settled_proofs(self, state: ChainState) -> None:
        """Keep those of open tasks, and of tasks that a later block can still merge."""
        recent_epochs = range(state.epoch - MAX_OMITTED_EPOCHS, state.epoch + MAX_OMITTED_EPOCHS)
        for key_hash, deposits in list(self._deposits.items()):
            tasks = _list_open_tasks(state, key_hash)
            for proof in list(deposits):
                if proof.epoch not in recent_epochs and (proof.group, proof.epoch) not in tasks:
                    del deposits[proof]
            if not deposits:
                del self._deposits[key_hash]

    def select_due_proofs(self, state: ChainState) -> list[LateProof]:
        """Return those of the owners that have lost a vote log since their deposit, or that prove nothing."""
        proofs: list[LateProof] = []
        for key_hash, deposits in self._deposits.items():
            nonce, rows = _get_nonce(state, key_hash), list(iterate_owned_tasks(state, key_hash))
            # Of each task in the table, whether it is due without a new nonce.
            is_overdue = {
                (row.group, epoch): _is_overdue(state, row, key_hash) for row, epochs in rows for epoch in epochs
            }
            inherited = {
                (row.group, epoch) for row, epochs in rows if row.run_prefix != CURRENT_RUN for epoch in epochs
            }
            waiting = inherited if state.epoch < len(state.registry) // OWNERS_PER_EPOCH else set()
            due = (
                item
                for proof, item in deposits.items()
                if (task := (proof.group, proof.epoch)) not in waiting
                and (nonce not in (b"", item.nonce) or is_overdue.get(task))
            )
            proofs += _iterate_covering_proofs(state, due)
        return proofs

    def select_proofs_of_absent_owners(self, state: ChainState) -> list[LateProof]:
        """A leaver passes these on. The later deposits of a running owner cover its row again."""
        proofs: list[LateProof] = []
        for key_hash, deposits in self._deposits.items():
            node_id = state.find_account_id(key_hash)
            if node_id not in state.registry or node_id in state.missed_heartbeats:
                proofs += _iterate_covering_proofs(state, deposits.values())
        return proofs
