"""Replays every group's tasks from the finalized chain alone, whatever the nodes computed."""

import functools
from collections.abc import Callable, Iterator

from loom_mesh.audit.merges import recompute_part
from loom_mesh.audit.replay import Replayer, compute_next_update
from loom_mesh.chain.checkpoints import Tip, apply_manifest, compute_weights_root
from loom_mesh.chain.credit import is_valid_period_key, list_attested_periods
from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.learning.interface import Learner


class ChainReplay:
    def __init__(self, rules: ChainRules, learner: Learner, find_blob: Callable[[bytes], bytes]) -> None:
        self._genesis, self._learner, self._find_blob = rules.genesis, learner, find_blob
        self._tips = {0: Tip(rules.create_initial_state(), learner.create_initial_checkpoint())}
        compute_update = functools.partial(compute_next_update, learner, lambda: False)
        self._replayer = Replayer(rules.genesis, self._tips.__getitem__, compute_update)
        self._change_hashes: dict[tuple[int, int], bytes] = {}  # By epoch and group.

    def check_block(self, entry: LedgerEntry, state: ChainState) -> Iterator[tuple[str, str]]:
        """Yield the invariant and the description of each violation. Blocks must come in order."""
        epoch, parent, plan = state.epoch, self._tips[state.epoch - 1], self._genesis.plan
        assignment, payloads = parent.state.assignments[0], {}
        updates = dict(self._replayer.iterate_updates(epoch)) if assignment.has_task else {}
        self._change_hashes |= {(epoch, group): update.change_hash for group, update in updates.items()}
        for item in entry.manifest:
            replayed = recompute_part(self._learner, assignment, item, updates)
            payloads[item.digest] = replayed or self._find_blob(item.digest)
            if not replayed:
                yield "invalid_merge", f"slice {item.slice_index} of {epoch=} does not replay"
        for period in list_attested_periods(parent.state, state):
            if not is_valid_period_key(
                period, {task: self._change_hashes[task, period.group] for task in period.epochs}
            ):
                yield "invalid_credit", f"an invalid update of group {period.group} in {period.epochs} is credited"
        checkpoint = apply_manifest(self._learner, parent, entry.manifest, payloads)
        if compute_weights_root(self._learner, checkpoint, plan.chunk_bytes) != entry.block.weights_root:
            yield "invalid_merge", f"the weights_root of {epoch=} does not follow from its delta"
        self._tips[epoch] = Tip(state, checkpoint)
        self._tips.pop(epoch - self._genesis.config.mesh.pipeline_depth, None)
