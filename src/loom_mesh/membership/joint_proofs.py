"""One proof per group for the tasks that a large successor inherits. Separate proofs would fill 100 bodies or more.

Each member sends its proof to one owner of its row, which lists them in its own. A member that this misses proves
its tasks alone afterwards. See journal/bugs/migration-open-credit.md.
"""

from collections import defaultdict

from loom_mesh.chain.open_credit import CURRENT_RUN, iterate_owned_tasks, read_owners
from loom_mesh.chain.reachability import is_public
from loom_mesh.chain.records import MAX_PARTNER_COUNT, RUN_PREFIX_BYTES, LateProof, OpenTasks, hash_public_key
from loom_mesh.chain.result_proofs import derive_partner_tag, opens_commitment
from loom_mesh.chain.state import ChainState
from loom_mesh.membership.proofs import ResultsByRun, create_late_proof, estimate_late_prover_count, prove_tasks
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import ProofDeposit
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState

MIN_PROVER_COUNT = 256  # Fewer prove separately in less time.
COLLECTION_EPOCHS = 16  # Each proof may open a path to its collector.
SUBMISSION_EPOCHS = 16  # The groups take turns.
DELIVERY_EPOCHS = 4  # After each of these phases.
END_EPOCH = COLLECTION_EPOCHS + SUBMISSION_EPOCHS + 2 * DELIVERY_EPOCHS

_RowKey = tuple[bytes, int, int]


def _get_row_key(row: OpenTasks) -> _RowKey:
    return row.run_prefix, row.group, row.first_epoch


def _find_collector(state: ChainState, row: OpenTasks) -> int | None:
    """Every member can reach a public node, and a fast one has all results."""
    node_ids = (state.find_account_id(key_hash) for key_hash in read_owners(row))
    profiles = {item: state.accounts[item].profile for item in node_ids if item is not None and item in state.registry}
    ranks = {item: (is_public(profile.reachability), profile.tokens_per_second) for item, profile in profiles.items()}
    return max(ranks, key=ranks.__getitem__, default=None)


class JointProofs:
    def __init__(self, outbox: Outbox, initial_state: ChainState) -> None:
        self._outbox, self._initial_state = outbox, initial_state
        self._is_large = estimate_late_prover_count(initial_state) >= MIN_PROVER_COUNT
        self._sent_rows: set[_RowKey] = set()
        self._proved_epochs: defaultdict[_RowKey, dict[bytes, int]] = defaultdict(dict)  # Of each partner.

    def is_active(self, state: ChainState) -> bool:
        """Return whether separate proofs of inherited tasks wait."""
        return self._is_large and state.epoch < END_EPOCH

    def add_proof(self, local: LocalState, proof: LateProof) -> bool:
        """Return whether `proof` belongs to a row in which this node has inherited tasks too."""
        owned = iterate_owned_tasks(local.state, hash_public_key(local.key.public_key))
        for row, _ in owned if self.is_active(local.state) else ():
            if row.run_prefix != CURRENT_RUN and proof.key_hash in read_owners(row) and opens_commitment(proof, row):
                if local.state.epoch < COLLECTION_EPOCHS + DELIVERY_EPOCHS:  # A second version would spread too.
                    self._proved_epochs[_get_row_key(row)][proof.key_hash] = proof.epoch
                return True
        return False

    def handle_epoch(self, local: LocalState, results: ResultsByRun) -> list[LateProof]:
        """Send this node's proofs to their collectors, and return the joint proofs that it must submit."""
        state, key_hash, joint_proofs = local.state, hash_public_key(local.key.public_key), []
        results = {run_id[:RUN_PREFIX_BYTES]: item for run_id, item in results.items()}
        for row, epochs in iterate_owned_tasks(state, key_hash):
            if not (proof := prove_tasks(key_hash, row, epochs, row_results := results.get(row.run_prefix, {}))):
                continue
            result, proved_epochs = row_results[proof.epoch], self._proved_epochs[_get_row_key(row)]
            if key_hash[0] % COLLECTION_EPOCHS <= state.epoch < COLLECTION_EPOCHS + DELIVERY_EPOCHS:
                self._send_proof(row, create_late_proof(key_hash, proof.epoch, result))
            partners = sorted(partner for partner, epoch in proved_epochs.items() if epoch >= proof.epoch)
            if partners and state.epoch >= COLLECTION_EPOCHS + DELIVERY_EPOCHS + row.group % SUBMISSION_EPOCHS:
                tags = b"".join(derive_partner_tag(row, proof.epoch, item) for item in partners[:MAX_PARTNER_COUNT])
                joint_proofs.append(create_late_proof(key_hash, proof.epoch, result, proof.witnessed_commitments, tags))
        return joint_proofs

    def _send_proof(self, row: OpenTasks, proof: LateProof) -> None:
        """All nodes choose the collector from the initial state."""
        if (key := _get_row_key(row)) in self._sent_rows:
            return
        self._sent_rows.add(key)
        initial_rows = (item for item in self._initial_state.open_tasks if _get_row_key(item) == key)
        collectors = (_find_collector(self._initial_state, item) for item in initial_rows)
        self._outbox.send_message(
            [node_id for node_id in collectors if node_id is not None],
            ProofDeposit(proof.epoch, proof.group, proof.signature),
            TrafficAccount.MEMBERSHIP,
            Priority.GOSSIP,
            on_refused=lambda _: self._sent_rows.discard(key),
        )
