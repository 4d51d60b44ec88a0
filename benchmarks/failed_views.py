"""Simulates a scenario in which chosen epochs have failed views, and prints their durations and traffic windows.

FAILED_VIEWS=12:silent:2,15:split:1,15:withhold:1 python -m benchmarks.failed_views scenarios/benchmark-512.toml

Each item is an epoch, a fault and the number of consecutive views that have it. A large `--set mesh.payload_bytes`
gives a small mesh the load of a large one. The faults come from the environment, so that they apply to every shard.

silent      The leader sends nothing.
lock        All nodes vote, but no prepare certificate forms.
late_part   The last part of the delta reaches each node within `LATE_PART_PHASES` after its deadline.
split       That part never reaches the leader, and reaches half of the others just before its proposal.
late_lock   The prepare certificate reaches half of the nodes just before the next proposal, and the others after it.
late_block  Likewise for the template.
race        The view's leader opens it and proposes as soon as it has the proposal of the previous view.
none        No fault, so that the epoch's next item applies to a later view.
roots       The view's root aggregators of prepare votes acknowledge and drop them.
Any other name is a hostile behavior of the scenario, whose attackers then lead.
"""

import functools
import math
import os
import random
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from benchmarks.epoch_time import QUORUM_QUANTILE, create_config, parse_options
from loom_mesh.chain import transition
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.records import Kind, Topic
from loom_mesh.consensus.effects import BuildBlock
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.overlay.aggregation import Aggregation
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.testbed.simulator.report import create_report, format_report
from loom_mesh.testbed.simulator.shards import open_simulation

LATE_PART_PHASES = 1.5
REORDER_SECONDS = 0.3


def parse_faults(text):
    """Return the fault of each epoch and view."""
    faults = {}
    for epoch, fault, count in (item.split(":") for item in text.split(",") if item):
        first_view = sum(other == int(epoch) for other, _ in faults)
        faults |= {(int(epoch), first_view + offset): fault for offset in range(int(count))}
    return faults


FAULTS = parse_faults(os.environ.get("FAILED_VIEWS", ""))
deferred_calls = defaultdict(list)  # By node, epoch and view: they run before or after that proposal.


def wrap_method(owner, name):
    """The decorated function receives the original method first."""

    def replace_method(wrapper):
        original = getattr(owner, name)
        setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))

    return replace_method


def run_deferred_calls(key):
    calls, deferred_calls[key] = deferred_calls[key], None
    for call in calls or ():
        call()


def defer_call(key, call):
    if deferred_calls[key] is None:
        call()
    else:
        deferred_calls[key].append(call)


@wrap_method(Consensus, "sign_template")
def sign_template(original, consensus, epoch, *arguments):
    if FAULTS.get((epoch, 0)) != "silent":
        original(consensus, epoch, *arguments)


@wrap_method(Consensus, "accept_template")
def accept_template(original, consensus, template):
    if FAULTS.get((template.epoch, 0)) == "late_block":
        defer_call((consensus.local.node_id, template.epoch, 1), functools.partial(original, consensus, template))
    else:
        original(consensus, template)


@wrap_method(Consensus, "_send_proposal")
def send_proposal(original, consensus, view, block):
    if FAULTS.get((consensus.log.epoch, view)) != "silent":
        original(consensus, view, block)


def build_block(consensus, view):
    return BuildBlock(view, False, functools.partial(consensus._send_proposal, view))


@wrap_method(Consensus, "accept_proposal")
def accept_proposal(original, consensus, proposal, sender=None):
    """The proposal is relayed at once in either order."""
    node_id = consensus.local.node_id
    key, accept = (
        (node_id, consensus.log.epoch, proposal.view),
        functools.partial(original, consensus, proposal, sender),
    )
    view = proposal.view + 1
    if FAULTS.get((consensus.log.epoch, view)) == "race" and consensus._assignment.get_leader(view) == node_id:
        consensus.pacemaker.open_view(view)
        consensus._timers.schedule("race", 0, functools.partial(consensus._outbox.emit, build_block(consensus, view)))
    if not deferred_calls[key]:
        deferred_calls[key] = None
        accept()
        return
    consensus._broadcast.publish_message(proposal, sender)
    steps = [accept, functools.partial(run_deferred_calls, key)]
    first, second = steps if sender is None or node_id % 2 else reversed(steps)
    first()
    consensus._timers.schedule(key, REORDER_SECONDS, second)


@wrap_method(Consensus, "_accept_certificate")
def accept_certificate(original, consensus, certificate, sender=None):
    topic, accept = certificate.topic, functools.partial(original, consensus, certificate, sender)
    fault = topic.kind == Kind.PREPARE and FAULTS.get((topic.epoch, topic.index))
    if fault == "late_lock":
        consensus._broadcast.publish_message(certificate, sender)
        defer_call((consensus.local.node_id, topic.epoch, topic.index + 1), accept)
    elif fault != "lock":
        accept()


@wrap_method(EpochExchange, "_add_slice")
def add_slice(original, exchange, output, item, data, sender):
    """The part is relayed at once."""
    channel, epoch = exchange._channel, exchange.assignment.epoch
    fault = output == exchange._topology.delta_outputs[-1] and FAULTS.get((epoch, 0))
    add = functools.partial(original, exchange, output, item, data, sender)
    if fault not in ("late_part", "split"):
        add()
        return
    channel.publish_chunk(exchange._get_route(output), data, sender, item.version)
    if fault == "late_part":
        seconds = LATE_PART_PHASES * channel.local.timing.estimate_phase_seconds(len(channel.local.state.registry))
        delay = seconds * random.Random(f"{epoch} {channel.node_id}").random()
        defer_call(exchange, functools.partial(channel.outbox.call_later, delay, add))
    elif channel.node_id != exchange.assignment.leader:
        defer_call((channel.node_id, epoch, 0), add)


@wrap_method(EpochExchange, "_report_ready_delta")
def report_ready_delta(original, exchange):
    original(exchange)
    if FAULTS.get((exchange.assignment.epoch, 0)) == "late_part":
        run_deferred_calls(exchange)


@wrap_method(Aggregation, "_handle_improvement")
def handle_improvement(original, aggregation, vote_range, digest):
    topic = aggregation.tree.topic
    is_attacked = FAULTS.get((topic.epoch, topic.index)) == "roots" and topic.kind == Kind.PREPARE
    roots = vote_range.list_set(aggregation.tree.set_index) if is_attacked and not vote_range.parent else ()
    if aggregation._local.node_id not in roots:
        original(aggregation, vote_range, digest)


hostile_leaders = {}  # By epoch and view.


@wrap_method(Mesh, "__init__")
def select_hostile_leaders(original, mesh, *arguments):
    original(mesh, *arguments)
    attackers = [host for host in mesh.hosts if host.adversary]
    for key, fault in FAULTS.items():
        if host := next((host for host in attackers if fault in host.adversary.behaviors), None):
            hostile_leaders[key] = host.index
            attackers.remove(host)


@wrap_method(transition, "append_assignment")
def append_assignment(original, genesis, state, previous):
    leader = hostile_leaders.get((previous.epoch + 1, 0), state.next_leader) if previous else state.next_leader
    return original(genesis, state if leader == state.next_leader else replace(state, next_leader=leader), previous)


@wrap_method(Assignment, "get_leader")
def get_leader(original, assignment, view):
    return hostile_leaders.get((assignment.epoch, view), original(assignment, view)) if view else assignment.leader


def print_failed_epochs(monitor):
    """Each line has the seconds from the quorum's delta to the block, and to the median of each event."""
    times = defaultdict(lambda: defaultdict(list))
    for time, _, name, fields in monitor.records.events:
        if name in ("applied", "proposed", "voted", "locked", "view_changed"):
            times[fields["epoch"]][f"{fields.get('phase', name)} {fields.get('view', '')}".strip()].append(time)
    for epoch, (time, entry, _) in monitor.chain.items():
        faults = [fault for (other, _), fault in FAULTS.items() if other == epoch]
        if faults or entry.certificate.topic != Topic(Kind.COMMIT, epoch):
            start_time = np.quantile(times[epoch].pop("applied", [math.nan]), QUORUM_QUANTILE)
            events = sorted(
                (np.median(values) - start_time, name, len(values)) for name, values in times[epoch].items()
            )
            print(f"epoch {epoch} {'+'.join(faults)}: view {entry.certificate.topic.index}, {time - start_time:.1f} s")
            print("   ", ", ".join(f"{name} at {seconds:.1f} ({count})" for seconds, name, count in events))


def main():
    options = parse_options(__doc__)
    with open_simulation(replace(create_config(options), shard_count=options.shard_count)) as simulation:
        simulation.run_to_epoch(options.epochs)
    print(format_report(create_report(simulation)))
    print_failed_epochs(simulation.monitor)


if __name__ == "__main__":
    main()
