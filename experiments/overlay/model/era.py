"""An era's layout, indexed by node."""

from experiments.overlay.byte_table import Duty, RoleBytes
from experiments.overlay.layout import InputEdge, Layout, VoteRange


class Era:
    def __init__(self, layout: Layout, first_epoch: int, last_epoch: int) -> None:
        self.layout, self.first_epoch, self.last_epoch = layout, first_epoch, last_epoch
        indices = range(len(layout.members))
        self.groups: list[int] = [layout.group_indices[index] for index in indices]
        self.is_merger: list[bool] = [Duty.MERGER in duties for duties in layout.duties]
        self.is_relay: list[bool] = [Duty.RELAY in duties for duties in layout.duties]
        self.roles: list[RoleBytes] = [layout.table.sum_role(duties) for duties in layout.duties]
        self.peers: list[set[int]] = layout.list_peers()
        self.aggregated_ranges: list[list[VoteRange]] = [[] for _ in indices]
        self.inbound_edges: list[list[InputEdge]] = [[] for _ in indices]
        self.outbound_edges: list[list[InputEdge]] = [[] for _ in indices]
        for vote_range in layout.ranges:
            for index in vote_range.aggregators:
                self.aggregated_ranges[index].append(vote_range)
        for edge in layout.input_edges:
            self.inbound_edges[edge.merger].append(edge)
            self.outbound_edges[edge.source].append(edge)
