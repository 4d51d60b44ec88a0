"""The chain that the observers fetched, checked from the genesis."""

from dataclasses import dataclass

from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.errors import ChainError
from loom_mesh.testbed.checker.history import EntryFetched, Finalized, History


@dataclass(frozen=True)
class RecordedChain:
    states: list[ChainState]  # By epoch, from 0.
    entries: list[LedgerEntry]  # From epoch 1.
    errors: list[str]  # Entries that an honest node served without a valid certificate.
    finalization_times: dict[int, float]  # When the first node announced each epoch.

    @property
    def last_epoch(self) -> int:
        return len(self.entries)


def build_chain(history: History, prefix: RecordedChain | None = None) -> RecordedChain:
    """`prefix` is the chain of a part of `history`. Its entries are not verified again."""
    rules = ChainRules(history.genesis)
    states, entries = (prefix.states, prefix.entries) if prefix else ([rules.create_initial_state()], [])
    chain = RecordedChain(list(states), list(entries), [], {0: 0.0})
    distinct = {(fetched.epoch, fetched.entry): fetched for fetched in history.select_honest(EntryFetched)}
    for fetched in sorted(distinct.values(), key=lambda item: item.epoch):
        if fetched.epoch > chain.last_epoch + 1:
            break
        if fetched.entry in chain.entries[fetched.epoch - 1 : fetched.epoch]:
            continue
        try:
            rules.verify_entry(chain.states[fetched.epoch - 1], fetched.entry)
        except ChainError as error:
            chain.errors.append(f"{fetched.node} served {error}")
            continue
        if fetched.epoch > chain.last_epoch:
            chain.states.append(rules.apply_entry(chain.states[-1], fetched.entry))
            chain.entries.append(fetched.entry)
    for event in history.select_all(Finalized):
        # An epoch implies its ancestors, whose events may have been lost with a machine.
        for epoch in range(len(chain.finalization_times), min(event.epoch, chain.last_epoch) + 1):
            chain.finalization_times[epoch] = event.time
    return chain
