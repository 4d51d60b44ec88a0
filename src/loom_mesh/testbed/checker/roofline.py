"""The least epoch duration that a run's actual uplinks permit, and the most tokens that its processors do."""

import statistics
from collections.abc import Iterable, Mapping, Sequence

from loom_mesh.chain.planner import Plan
from loom_mesh.chain.state import ChainState
from loom_mesh.testbed.hosts import HostProfile

CONTROL_BYTES = 2500
SNAPSHOT_BYTES_PER_PARAMETER = 3.3


def compute_token_roofline(
    states: Iterable[ChainState], profiles: Mapping[str, HostProfile], tokens_per_second: float
) -> float:
    """Return the mean tokens per second if each group ran at its threshold-th fastest registered honest attester.

    `states` are those from epoch 1, and `profiles` those of the honest nodes, by name. A node with a slowdown of 1
    trains `tokens_per_second`.
    """

    def sum_group_speeds(state: ChainState) -> float:
        era, names = (
            state.recent[-1].assignment.era,
            {node: state.accounts[node].identity.name for node in state.registry},
        )
        slowdowns = {node_id: profiles[name].slowdown for node_id, name in names.items() if name in profiles}
        groups = (
            sorted(filter(None, map(slowdowns.get, era.get_attesters(group)))) for group in range(era.group_count)
        )
        return sum(tokens_per_second / group[era.threshold - 1] for group in groups if len(group) >= era.threshold)

    return statistics.fmean(
        [sum_group_speeds(state) for state in states if state.recent[-1].assignment.has_task] or [0]
    )


def compute_link_roofline(plan: Plan, uplinks: Sequence[float], snapshot_bytes_per_epoch: float) -> float:
    """Return the seconds in which `uplinks`, in bytes per second and each within the cap, supply every node."""
    received_bytes = plan.exchange.exchanged_payload_bytes + CONTROL_BYTES
    max_sent_bytes = plan.traffic_cap_bytes - received_bytes
    remaining_bytes, remaining_rate = len(uplinks) * received_bytes + snapshot_bytes_per_epoch, sum(uplinks)
    for rate in sorted(uplinks, reverse=True)[:-1]:
        if rate * remaining_bytes / remaining_rate <= max_sent_bytes:
            break
        remaining_bytes, remaining_rate = remaining_bytes - max_sent_bytes, remaining_rate - rate
    return remaining_bytes / remaining_rate
