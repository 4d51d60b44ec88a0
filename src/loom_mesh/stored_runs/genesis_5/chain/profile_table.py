"""The profiles of all accounts as arrays, so that a node reads those of a large registry without a Python loop."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.stored_runs.genesis_5.chain.caching import list_changed_indices
from loom_mesh.stored_runs.genesis_5.chain.reachability import PUBLIC
from loom_mesh.stored_runs.genesis_5.chain.records import Profile

IntegerArray: TypeAlias = NDArray[np.int64]
Flags: TypeAlias = NDArray[np.bool_]


class _Account(Protocol):
    @property
    def profile(self) -> Profile: ...


class ProfileTable(NamedTuple):
    """Each array is read-only, is indexed by node id, and holds the field of `Profile` with its name."""

    reachability: IntegerArray
    uplink_bytes_per_second: IntegerArray
    tokens_per_second: IntegerArray
    lacks_history: IntegerArray

    @property
    def is_public(self) -> Flags:
        return np.asarray(self.reachability & 3 == PUBLIC)


class ProfileTableCache:
    """Consecutive states share nearly all their accounts, so each table is the previous one with a few new rows."""

    def __init__(self) -> None:
        self._latest: tuple[Sequence[_Account], IntegerArray] = (), np.zeros((len(ProfileTable._fields), 0), np.int64)

    def get_table(self, accounts: tuple[_Account, ...]) -> ProfileTable:
        previous_accounts, columns = self._latest  # Another thread may replace the pair.
        if accounts is not previous_accounts:
            kept_columns, columns = columns[:, : len(accounts)], np.empty((len(columns), len(accounts)), np.int64)
            columns[:, : kept_columns.shape[1]] = kept_columns
            node_ids = list_changed_indices(previous_accounts, accounts)
            for column, name in zip(columns, ProfileTable._fields, strict=True):
                column[node_ids] = [getattr(accounts[node_id].profile, name) for node_id in node_ids]
            columns.flags.writeable = False
            self._latest = accounts, columns
        return ProfileTable(*columns)
