"""Memoizes the pure chain functions whose cost grows with the registry, so that all nodes share each result."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import BlockContent, Certificate
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.signatures import SignatureScheme


@dataclass(frozen=True)
class SharedVerifier(Verifier):
    # A value holds the committee, so that the id in its key stays unique.
    _results: dict[object, tuple[bool, Sequence[int]]] = field(default_factory=dict)

    def verify_certificate(self, certificate: Certificate, committee: Sequence[int], threshold: int) -> bool:
        key = (certificate, id(committee), threshold)
        if key not in self._results:
            self._results[key] = (super().verify_certificate(certificate, committee, threshold), committee)
        return self._results[key][0]


class SharedRules(ChainRules):
    def __init__(self, genesis: Genesis, scheme: SignatureScheme) -> None:
        super().__init__(genesis, scheme)
        self.states = {genesis.run_id: super().create_initial_state()}  # By block hash.
        self._successors: dict[object, ChainState] = {}
        self._verifiers: dict[bytes, Verifier] = {}

    def create_initial_state(self) -> ChainState:
        return self.states[self.genesis.run_id]

    def create_verifier(self, state: ChainState) -> Verifier:
        if state.block_hash not in self._verifiers:
            self._verifiers[state.block_hash] = SharedVerifier(self.genesis.run_id, self.scheme, state.accounts)
        return self._verifiers[state.block_hash]

    def apply_block(self, parent: ChainState, content: BlockContent) -> ChainState:
        key = (parent.block_hash, content)
        if key not in self._successors:
            self._successors[key] = state = super().apply_block(parent, content)
            self.states[state.block_hash] = state
        return self._successors[key]
