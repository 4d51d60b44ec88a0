"""Memoizes the costly pure functions of the chain, so that all nodes share each result."""

import functools
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar, cast

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import BlockContent, Body, Certificate
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.signatures import SignatureScheme
from loom_mesh.learning.interface import Checkpoint, Learner
from loom_mesh.testbed.simulator.scheduler import Scheduler

MAX_CACHED_RESULTS = 2**14

Result = TypeVar("Result")


class TimedCache:
    """Computes a result once, and charges its modelled CPU time to every caller."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._entries: OrderedDict[object, tuple[Any, float]] = OrderedDict()

    def get_result(self, key: object, compute: Callable[[], Result], is_charged: bool = True) -> Result:
        scheduler, previous_seconds = self._scheduler, self._scheduler.work_seconds
        if (entry := self._entries.get(key)) is None:
            self._entries[key] = entry = compute(), scheduler.work_seconds - previous_seconds
            if len(self._entries) > MAX_CACHED_RESULTS:
                self._entries.popitem(last=False)
        scheduler.work_seconds = previous_seconds + is_charged * entry[1]
        return cast(Result, entry[0])


@dataclass(frozen=True)
class SharedVerifier(Verifier):
    cache: TimedCache

    def verify_certificate(self, certificate: Certificate, committee: Sequence[int], threshold: int) -> bool:
        verify = functools.partial(super().verify_certificate, certificate, committee, threshold)
        key = certificate, id(committee), id(self.accounts), threshold
        return self.cache.get_result(key, lambda: (verify(), committee, self.accounts))[0]  # Keeps both ids unique.


class SharedRules(ChainRules):
    def __init__(self, genesis: Genesis, scheme: SignatureScheme, scheduler: Scheduler) -> None:
        super().__init__(genesis, scheme)
        self.states = {genesis.run_id: super().create_initial_state()}  # By block hash.
        self._scheduler, self._successors, self._verdicts = scheduler, TimedCache(scheduler), TimedCache(scheduler)
        self._latest_contents: dict[object, BlockContent] = {}  # By process. A real node caches that result.
        self._weights_roots = weakref.WeakKeyDictionary[Checkpoint, bytes]()

    def create_initial_state(self) -> ChainState:
        return self.states[self.genesis.run_id]

    def hash_checkpoint(self, learner: Learner, checkpoint: Checkpoint) -> bytes:
        if checkpoint not in self._weights_roots:
            self._weights_roots[checkpoint] = super().hash_checkpoint(learner, checkpoint)
        return self._weights_roots[checkpoint]

    def create_verifier(self, state: ChainState) -> Verifier:
        return SharedVerifier(self.genesis.run_id, self.scheme, state.accounts, self._verdicts)

    def apply_bodies(self, state: ChainState, bodies: Iterable[Body]) -> ChainState:
        key = state.block_hash, tuple(bodies)
        return self._successors.get_result(key, functools.partial(super().apply_bodies, state, key[1]))

    def apply_block(self, parent: ChainState, content: BlockContent) -> ChainState:
        process, apply = self._scheduler.running_clock, functools.partial(super().apply_block, parent, content)
        is_new, self._latest_contents[process] = self._latest_contents.get(process) != content, content
        state = self._successors.get_result((parent.block_hash, content), apply, is_new)
        self.states[state.block_hash] = state
        return state
