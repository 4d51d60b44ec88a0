"""Which epochs need repair or a handover. In a large mesh, the remaining voters of recent epochs are holders enough."""

import math
from collections.abc import Iterable

from loom_mesh.chain.state import Account, ChainState
from loom_mesh.storage.layout import StorageLayout
from loom_mesh.sync.history.inventory import EpochSet, build_epoch_mask

# Shares of the registry, of which 15% can be hostile.
REPAIR_VOTER_SHARE = 0.5  # Over a third are then honest holders.
HANDOVER_VOTER_SHARE = 0.35  # At least `MIN_HOLDER_COUNT` are.
PRUNING_MARGIN_SEGMENTS = 4  # Deltas count as scarce this long before their voters may delete them.


def _find_first_held_epoch(account: Account) -> int:
    """A founder that has never needed a recovery nonce has never lost its store."""
    return 1 + (account.presence_epoch if account.nonce or account.possession_proof else 0)


def compute_repair_share(holder_quantile: float) -> float:
    """Return the share of voters below which an extra holder repairs. If all began together, no download would advance.

    Those that have begun keep the holders above `REPAIR_VOTER_SHARE`, with over 1.6 for each voter that is missing.
    """
    return REPAIR_VOTER_SHARE - holder_quantile * (REPAIR_VOTER_SHARE - HANDOVER_VOTER_SHARE)


def find_scarce_epochs(layout: StorageLayout, state: ChainState, accounts: Iterable[Account], share: float) -> EpochSet:
    """Return the epochs that fewer of `accounts` hold than `share` of the registry, as far as the chain shows."""
    first_epochs, holder_count = sorted(map(_find_first_held_epoch, accounts)), math.ceil(share * len(state.registry))
    # A finished run records no departures.
    if state.is_finished or not layout.has_extra_holders(len(state.registry)) or len(first_epochs) < holder_count:
        return EpochSet.from_range(range(state.epoch + 1))
    first_epoch = first_epochs[holder_count - 1]
    pruning_epoch = layout.find_retention_start(state.epoch + PRUNING_MARGIN_SEGMENTS * layout.segment_epochs)
    return EpochSet(build_epoch_mask(range(first_epoch)), build_epoch_mask(range(max(first_epoch, pruning_epoch + 1))))
