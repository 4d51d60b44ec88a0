"""Credit that was proved after the end of an earlier run, and that no block of this run holds yet.

All nodes derive the successor of an upgrade from the last block alone, so its genesis lacks that credit. Readers add
it, or the totals would fall at the upgrade. No state transition depends on this.
"""

from collections import Counter
from collections.abc import Iterable

from loom_mesh.chain.open_credit import CURRENT_RUN, read_owners
from loom_mesh.chain.records import LateProof
from loom_mesh.chain.registry import RegistryEditor
from loom_mesh.chain.result_proofs import remove_proved_tasks
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules


def has_inherited_tasks(state: ChainState) -> bool:
    return any(row.run_prefix != CURRENT_RUN for row in state.open_tasks)


class InheritedCredit:
    """Verifies `proofs` once, since a large run inherits thousands."""

    def __init__(self, rules: ChainRules, proofs: Iterable[LateProof]) -> None:
        self._rules, state = rules, rules.create_initial_state()
        for proof in proofs:
            if result := remove_proved_tasks(state, proof):
                state = result[0]
        self._unproved_masks = {
            (row.run_prefix, row.group, row.first_epoch): read_owners(row) for row in state.open_tasks
        }

    def add_credit(self, state: ChainState) -> ChainState:
        """Return `state` with the credit for the proved tasks that are still open in it."""
        counts: Counter[bytes] = Counter()
        for row in state.open_tasks:
            if row.run_prefix != CURRENT_RUN:
                unproved_masks = self._unproved_masks.get((row.run_prefix, row.group, row.first_epoch), {})
                for key_hash, mask in read_owners(row).items():
                    counts[key_hash] += (mask & ~unproved_masks.get(key_hash, 0)).bit_count()
        editor = RegistryEditor(self._rules.genesis, self._rules.scheme, state)
        for key_hash, count in (+counts).items():
            editor.add_key_credit(key_hash, count)
        return editor.copy_credit(state)
