"""The trees along which an era's chunks are pushed. Every node derives the same ones from the assignment.

Each receiver gets the parent that can deliver to it first, so fast nodes receive early and slow ones relay nothing. An
edge carries one chunk per epoch, and no node gets more edges than the planner has budgeted. A receiver that is left
without a parent requests the chunk instead, which both ends reserve first.
"""

import functools
import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Sequence, Set
from typing import NamedTuple

import numpy as np

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.byte_table import VOTE_BYTES
from loom_mesh.chain.epoch_records import Era
from loom_mesh.chain.links import get_reachability, get_weight
from loom_mesh.chain.reachability import can_connect, is_public
from loom_mesh.chain.tree_builder import FORWARDING_DELAY, Tree, build_trees

MIN_RELAY_WEIGHT = 0.6  # Slower nodes receive last, and collect no votes.
MAX_PUBLIC_SLOWDOWN = 4
PUBLIC_SHARE = 0.5  # If fewer nodes are public, their uplinks count less in proportion.
ROOT_COUNT = 4
ATTESTATION_COPY_COUNT = 8
COLLECTOR_COUNT = 8
USUAL_COLLECTOR_COUNT = 4
ROTATION_EPOCHS = 16  # Of a role's collectors, so that two hostile ones cannot hide false results for an era.
INPUT_RELAY_COUNT = 2
MERGERS_PER_THRESHOLD, MIN_MERGER_COUNT = 1.55, 24  # The other members of a merging group are its reserve.
FAST_WEIGHT = 1.2  # Such nodes behind NAT relay the certificates, so they have link capacity but few bytes to spare.
# In the mean of a node's sent and received parts: the budget of each node, and what a fast one keeps free of that.
BYTE_BUDGET_FACTOR, FAST_RESERVE_FACTOR = 1.05, 0.25
MIN_DELTA_CHILD_COUNT = 3

_WEIGHTS = np.array(list(map(get_weight, range(256))))  # By link.


@functools.cache
def _is_fast_link(link: int) -> bool:
    reachability = get_reachability(link)
    return get_weight(link) >= FAST_WEIGHT and can_connect(reachability, reachability) and not is_public(reachability)


class NodeTraffic(NamedTuple):
    """The parts that one node's scheduled edges carry in one epoch, in bytes at IP level."""

    outbound_bytes: int
    inbound_bytes: int


class TrafficSchedule:
    """Trees are built on demand, since a node needs few of them."""

    def __init__(self, era: Era, mergers: tuple[int, ...]) -> None:
        self._era, self._plan, self._topology = era, era.exchange, era.exchange.topology
        self._role_groups = (*range(era.group_count), *mergers)
        self._links = dict(zip(itertools.chain(*era.groups), era.links, strict=True))
        self._group_indices = {node: group for group, members in enumerate(era.groups) for node in members}
        self._nodes = shuffle_nodes(list(self._links), "schedule", era.seed)
        self._output_trees: dict[int, Tree] = {}
        self._attestation_trees: dict[int, Tree] = {}
        self._merger_orders: dict[int, list[int]] = {}  # By group.
        self._relayed_outputs: dict[int, list[int]] = {}  # By node.
        # The delta's trees take most of the time, and depend only on the mergers of the last round.
        first_count = max(0, len(mergers) - self._topology.slice_count)
        delta_mergers = self._topology.list_initial_mergers()[:first_count] + mergers[first_count:]
        self._delta_schedule = None if delta_mergers == mergers else create_schedule(era, delta_mergers)

    def get_group(self, role: int) -> int:
        return self._role_groups[role]

    def list_roles(self, group: int | None) -> list[int]:
        return [role for role, other in enumerate(self._role_groups) if other == group]

    def list_fellow_mergers(self, node_id: int) -> list[int]:
        """Return the usual mergers of the node's group in ascending order, if it is one of them."""
        nodes = self.list_usual_mergers(self._group_indices[node_id]) if self._list_own_roles(node_id)[1:] else ()
        return sorted(nodes) if node_id in nodes else []

    def list_usual_mergers(self, group: int) -> Sequence[int]:
        """Return the members that receive the inputs of the group's merges while none is absent."""
        return self._order_mergers(group)[: self._count_mergers(group)]

    def has_reserves(self, node_id: int) -> bool:
        """Return whether the node's group has more members than its merges need."""
        group = self._group_indices[node_id]
        return self._count_mergers(group) < len(self._era.groups[group])

    def is_reserve(self, node_id: int, is_absent: Callable[[int], bool]) -> bool:
        """Return whether the merges of the node's group have enough members that are earlier and not absent."""
        group = self._group_indices[node_id]
        earlier_nodes = itertools.takewhile(node_id.__ne__, self._order_mergers(group))
        return sum(not is_absent(node) for node in earlier_nodes) >= self._count_mergers(group)

    def get_reserve_rank(self, node_id: int) -> int:
        """Return the number of reserves that precede the node in its group."""
        group = self._group_indices[node_id]
        return max(0, self._order_mergers(group).index(node_id) - self._count_mergers(group))

    def count_upload_budget(self, node_id: int) -> float:
        """Return the bytes per epoch that the node's downloads and its likely role leave for parts."""
        plan = self._plan
        if node_id not in self._links or not self._has_byte_budgets:
            return math.inf
        share = BYTE_BUDGET_FACTOR - FAST_RESERVE_FACTOR * self._is_fast(node_id)
        input_bytes = plan.delta_inbound_bytes + self._input_bytes.get(node_id, 0)
        input_bytes += (node_id in self.usual_collectors) * self._count_mergers(0) * VOTE_BYTES
        return 2 * share * plan.mean_transfer_bytes + plan.spare_bytes / 2 - input_bytes

    def list_collectors(self, role: int) -> list[int]:
        """Return the nodes that aggregate the votes of `role`. They are drawn without weights."""
        hubs = self._hubs
        first = role * len(hubs) // self._topology.role_count
        collectors = [hubs[(first + offset) % len(hubs)] for offset in range(min(COLLECTOR_COUNT, len(hubs)))]
        if len(hubs) == 1:  # It is never evicted, and can still introduce the others while it cannot follow the chain.
            others = [node for node in self._nodes if node not in hubs and self._can_punch(node)]
            collectors += (list(filter(self._can_relay, others)) or others)[:1]
        return collectors

    @property
    def usual_collector_count(self) -> int:
        """A role's first collectors get its votes unless they fail."""
        return min(USUAL_COLLECTOR_COUNT, len(self._hubs))

    @functools.cached_property
    def usual_collectors(self) -> Set[int]:
        """At any time, half of these nodes each receive the votes of a group."""
        roles = range(self._topology.role_count)
        return {node for role in roles for node in self.list_collectors(role)[:USUAL_COLLECTOR_COUNT]}

    def list_usual_ranks(self, epoch: int) -> list[int]:
        """Return the indices of the two collectors of a role that get all its votes. One changes at a time."""
        step = (epoch - self._era.start_epoch) // ROTATION_EPOCHS
        return [(step + offset) % self.usual_collector_count for offset in range(2)]

    def get_rotation_epoch(self, epoch: int) -> int:
        """Return the first epoch after `epoch` that has other usual collectors."""
        return epoch + ROTATION_EPOCHS - (epoch - self._era.start_epoch) % ROTATION_EPOCHS

    def list_usual_collectors(self, node_id: int, epoch: int) -> list[int]:
        """Return the collectors that `node_id` votes to, or receives attestations from, while none fails."""
        ranks = self.list_usual_ranks(epoch)
        return [self.list_collectors(role)[rank] for role in self._list_own_roles(node_id) for rank in ranks]

    def list_neighbors(self, node_id: int) -> list[int]:
        """Return the parents and the children of `node_id`."""
        trees = list(map(self.get_output_tree, self._list_own_outputs(node_id)))
        trees += [self.get_attestation_tree(role) for role in self._list_own_roles(node_id)[:1]]
        parents = [tree.parents[node_id] for tree in trees if node_id in tree.parents and node_id not in tree.reserves]
        return parents + [child for tree in trees for child in tree.list_usual_children(node_id)]

    def get_attestation_tree(self, group: int) -> Tree:
        if group not in self._attestation_trees:
            self._attestation_trees[group] = self._build_broadcast_tree(self._era.groups[group], ATTESTATION_COPY_COUNT)
        return self._attestation_trees[group]

    def get_output_tree(self, output: int) -> Tree:
        if self._delta_schedule and output in self._topology.delta_outputs:
            return self._delta_schedule.get_output_tree(output)
        if output not in self._output_trees:
            topology, role = self._topology, self._topology.get_role(output)
            is_delta = output in topology.delta_outputs
            outputs = topology.delta_outputs if is_delta else topology.list_outputs(role)
            sources = [self._list_sources(topology.get_role(other)) for other in outputs]
            if is_delta:
                # Each tree starts with its own share of the nodes, so that most nodes relay only one part.
                all_sources = set(itertools.chain(*sources))
                relays = [node for node in self._nodes if node not in all_sources and self._can_relay(node)]
                shares = (self._order_receivers(relays[index :: len(outputs)]) for index in range(len(outputs)))
                others = self._order_receivers(self._nodes)
                receivers = [share + others for share in shares]
            else:
                receivers = [self._order_mergers(self.get_group(topology.get_consumer(item))) for item in outputs]
            stage = topology.get_stage(role)
            max_counts = self._map_max_children(stage, self._nodes if is_delta else set(itertools.chain(*sources)))
            shares_uplinks = is_delta and stage and not self._plan.is_latency_bound  # With the sketches.
            durations = self._delta_durations if shares_uplinks else self._durations
            trees = build_trees(sources, receivers, self._links, durations, max_counts, is_delta)
            for item, tree in zip(outputs, trees, strict=True):
                self._output_trees[item], tree.producers = tree, self._list_producers(topology.get_role(item))
            for item, nodes in () if is_delta else zip(outputs, receivers, strict=True):
                tree, count = self._output_trees[item], self._count_mergers(self.get_group(topology.get_consumer(item)))
                tree.receivers, tree.reserves = sorted(nodes[:count]), frozenset(nodes[count:])
                self._add_input_relays(self._output_trees[item], self._list_input_relays(item))
        return self._output_trees[output]

    def list_relayed_outputs(self, node_id: int) -> list[int]:
        """Return the inputs of other groups' merges that `node_id` forwards."""
        if node_id not in self._relayed_outputs:
            self._relayed_outputs[node_id] = [
                output
                for output in range(self._topology.delta_outputs.start if node_id in self._hubs else 0)
                if node_id in self._list_input_relays(output)
                and node_id not in self._list_members(self._topology.get_consumer(output))
                and node_id in self.get_output_tree(output).parents
            ]
        return self._relayed_outputs[node_id]

    def count_traffic(self, node_id: int) -> NodeTraffic:
        outbound_bytes = inbound_bytes = 0
        for output in self._list_own_outputs(node_id):
            tree, part_bytes = self.get_output_tree(output), self.get_part_bytes(output)
            outbound_bytes += part_bytes * len(tree.list_usual_children(node_id))
            inbound_bytes += part_bytes * (node_id in tree.parents and node_id not in tree.reserves)
        return NodeTraffic(outbound_bytes, inbound_bytes)

    def get_part_bytes(self, output: int) -> int:
        return self._plan.part_bytes[self._topology.get_stage(self._topology.get_role(output))]

    @functools.cached_property
    def _durations(self) -> dict[int, float]:
        """By node, the time per chunk. The fewer nodes are public, the more votes and certificates each one carries."""
        links = self._links
        slowdown = min(
            MAX_PUBLIC_SLOWDOWN, max(1, PUBLIC_SHARE / max(1, sum(map(self._is_public, links))) * len(links))
        )
        return {node: (slowdown if self._is_public(node) else 1) / get_weight(link) for node, link in links.items()}

    @functools.cached_property
    def _delta_durations(self) -> dict[int, float]:
        """The members that send a group's sketch for the slow ones relay less of the merged delta."""
        return {
            node: duration * (1 if node in self._slow_nodes else self._source_factors[self._group_indices[node]])
            for node, duration in self._durations.items()
        }

    @functools.cached_property
    def _source_factors(self) -> list[float]:
        """By group, the members per source of its sketch."""
        return [len(members) / max(1, len(self._list_sources(group))) for group, members in enumerate(self._era.groups)]

    @functools.cached_property
    def _slow_nodes(self) -> set[int]:
        """Where few public nodes must supply the others, the mergers need every possible source."""
        is_scarce = self._plan.relay_factor > 1 and self._topology.round_count > 0
        mask = 0 if is_scarce else decode_mask(self._era.slow_members)
        return {node for index, node in enumerate(self._links) if mask >> index & 1}

    @property
    def _has_byte_budgets(self) -> bool:
        """A direct exchange loads all nodes alike, and scarce public nodes have no substitute."""
        return self._topology.round_count > 0 and self._plan.relay_factor == 1

    @functools.cached_property
    def _input_bytes(self) -> Counter[int]:
        """By node, the inputs of its merges in one epoch. A merge that moves changes no tree of the delta."""
        topology, byte_counts = self._topology, Counter[int]()
        for role, group in enumerate(topology.list_initial_mergers(), topology.group_count):
            byte_count = sum(map(self.get_part_bytes, topology.list_inputs(role)))
            byte_counts.update(dict.fromkeys(self.list_usual_mergers(group), byte_count))
        return byte_counts

    def _count_mergers(self, group: int) -> int:
        size = len(self._era.groups[group])
        count = max(MIN_MERGER_COUNT, math.ceil(MERGERS_PER_THRESHOLD * self._era.threshold))
        return min(count, size) if self._has_byte_budgets else size

    def _order_mergers(self, group: int) -> list[int]:
        """Return the members in the order in which they receive inputs. Fast ones and collectors are the reserves."""
        if group not in self._merger_orders:
            attesters, members, count = (
                self._era.get_attesters(group),
                self._era.groups[group],
                self._count_mergers(group),
            )
            nodes = [
                *sorted(attesters, key=lambda node: (self._is_fast(node), node in self.usual_collectors)),
                *members[len(attesters) :],
            ]
            usual_nodes = set(nodes[:count])
            order = self._order_receivers([node for node in members if node in usual_nodes])
            self._merger_orders[group] = order + nodes[count:]
        return self._merger_orders[group]

    def _list_producers(self, role: int) -> Sequence[int]:
        is_merge = self._topology.get_stage(role) > 0
        return sorted(self.list_usual_mergers(self.get_group(role))) if is_merge else self._list_members(role)

    def _list_sources(self, role: int) -> Sequence[int]:
        nodes = self._list_producers(role)
        return nodes if self._topology.get_stage(role) else [node for node in nodes if node not in self._slow_nodes]

    def _map_max_children(self, stage: int, nodes: Iterable[int]) -> dict[int, int]:
        """The limit is computed once for all nodes of a group that have the same class, pace and budget."""
        links, slow_nodes = self._links, self._slow_nodes
        input_bytes, collectors = self._input_bytes, self.usual_collectors
        classes = [(get_reachability(link), _is_fast_link(link)) for link in range(256)]
        kinds = {
            node: (
                self._group_indices[node],
                classes[links[node]],
                node in slow_nodes,
                node in input_bytes,
                node in collectors,
            )
            for node in nodes
        }
        examples = {kind: node for node, kind in kinds.items()}
        counts = {kind: self._count_max_children(stage, node) for kind, node in examples.items()}
        if stage == self._topology.round_count and self._has_byte_budgets:
            counts = {kind: min(counts[kind], self._count_budgeted_children(node)) for kind, node in examples.items()}
        return {node: counts[kind] for node, kind in kinds.items()}

    def _count_budgeted_children(self, node_id: int) -> int:
        """Return the parts of the delta that the node's budget leaves beside its share of the group's sketch."""
        plan, group = self._plan, self._group_indices[node_id]
        copy_count = 0 if node_id in self._slow_nodes else self._source_factors[group] * self._topology.slice_count
        byte_count = self.count_upload_budget(node_id) - copy_count * plan.part_bytes[0]
        return max(MIN_DELTA_CHILD_COUNT, int(byte_count / plan.part_bytes[-1]))

    def _count_max_children(self, stage: int, node_id: int) -> int:
        """Return the limit for the outputs of `stage`. Sketches and delta together stay within the planned uploads."""
        plan, round_count = self._plan, self._topology.round_count
        count = plan.count_max_uploads(stage)
        if self._is_public(node_id) or 0 < stage < round_count:
            return count
        if round_count == 0:
            return count + plan.spare_bytes // plan.part_bytes[0]
        sketch_count = plan.count_max_uploads(0)
        delta_bytes = plan.count_max_uploads(round_count) * plan.part_bytes[-1] + plan.spare_bytes
        extra_count = -sketch_count
        if node_id not in self._slow_nodes:
            extra_share = self._source_factors[self._group_indices[node_id]] - 1
            extra_count = min(math.ceil(extra_share * sketch_count), delta_bytes // 2 // plan.part_bytes[0])
        return (delta_bytes - extra_count * plan.part_bytes[0]) // plan.part_bytes[-1] if stage else count + extra_count

    @functools.cached_property
    def _hubs(self) -> list[int]:
        public_nodes = [node for node in self._nodes if self._is_public(node)]
        fast_nodes = list(filter(self._can_relay, public_nodes))
        return fast_nodes if len(fast_nodes) >= COLLECTOR_COUNT else public_nodes or list(self._nodes)

    def _list_own_roles(self, node_id: int) -> list[int]:
        return self.list_roles(self._group_indices.get(node_id))

    def _list_own_outputs(self, node_id: int) -> list[int]:
        """Return the outputs whose trees contain `node_id`."""
        topology, roles = self._topology, self._list_own_roles(node_id)
        outputs = itertools.chain(*map(topology.list_outputs, roles), *map(topology.list_inputs, roles[1:]))
        return sorted({*topology.delta_outputs, *self.list_relayed_outputs(node_id), *outputs})

    def _list_members(self, role: int) -> tuple[int, ...]:
        return self._era.groups[self._role_groups[role]]

    def _is_public(self, node_id: int) -> bool:
        return is_public(get_reachability(self._links[node_id]))

    def _is_fast(self, node_id: int) -> bool:
        return _is_fast_link(self._links[node_id])

    def _can_punch(self, node_id: int) -> bool:
        reachability = get_reachability(self._links[node_id])
        return can_connect(reachability, reachability)

    def _can_relay(self, node_id: int) -> bool:
        return get_weight(self._links[node_id]) >= MIN_RELAY_WEIGHT and self._can_punch(node_id)

    def _order_receivers(self, nodes: Sequence[int]) -> list[int]:
        """Bias the random order `nodes` towards fast ones. A strict order would put false declarations first."""
        weights = _WEIGHTS[list(map(self._links.__getitem__, nodes))]
        order = np.lexsort((np.arange(1, len(nodes) + 1) / weights, weights < MIN_RELAY_WEIGHT))
        return list(map(nodes.__getitem__, order.tolist()))

    def _list_input_relays(self, output: int) -> list[int]:
        """Return the public nodes that may forward `output` to its mergers. Public mergers receive it anyway."""
        members = self._list_members(self._topology.get_consumer(output))
        nodes = list(filter(self._is_public, members)) or self._hubs
        first = output + self._topology.get_role(output)
        return [nodes[(first + offset) % len(nodes)] for offset in range(min(INPUT_RELAY_COUNT, len(nodes)))]

    def _add_input_relays(self, tree: Tree, relays: list[int]) -> None:
        """Attach the mergers that can connect to no source of `tree` to `relays`. All other edges stay."""

        def list_reachable(node: int, others: Sequence[int]) -> list[int]:
            reachability = get_reachability(self._links[node])
            return [other for other in others if can_connect(reachability, get_reachability(self._links[other]))]

        def attach_node(node: int, holders: Sequence[int]) -> None:
            if holders := list_reachable(node, holders):
                parent = tree.parents[node] = min(holders, key=tree.child_counts.__getitem__)
                tree.child_counts[parent] += 1
                delay = FORWARDING_DELAY + tree.child_counts[parent] * self._durations[parent]
                tree.arrival_times[node] = tree.arrival_times[parent] + delay

        if isolated_nodes := [
            node
            for node in tree.receivers
            if node not in tree.parents and node not in tree.sources and not list_reachable(node, tree.sources)
        ]:
            relays = [relay for relay in relays if list_reachable(relay, tree.sources)]
            for relay in relays:
                if relay not in tree.parents and relay not in tree.sources:
                    attach_node(relay, tree.sources)
            for node in isolated_nodes:
                attach_node(node, relays)
            tree.receivers = sorted({*tree.receivers, *relays})

    def _build_broadcast_tree(self, nodes: Sequence[int], max_child_count: int) -> Tree:
        """The sources are the roots, to which the origin of a chunk sends it."""
        order = self._order_receivers(nodes)
        public_nodes = list(filter(self._is_public, order))[: ROOT_COUNT // 2]  # Every origin can reach them.
        roots = list(dict.fromkeys(public_nodes + order))[:ROOT_COUNT]
        max_count = round(max_child_count * self._plan.relay_factor)
        return build_trees([roots], [order], self._links, self._durations, dict.fromkeys(order, max_count), True)[0]


@functools.lru_cache(maxsize=4)
def create_schedule(era: Era, mergers: tuple[int, ...]) -> TrafficSchedule:
    return TrafficSchedule(era, mergers)
