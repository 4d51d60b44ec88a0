"""Simulates churn with long epochs, and prints how long the quorum lasts and the terms of the eviction delay.

Arguments are lines of TOML, as for the simulator, and override the defaults below.
"""

import argparse
import functools
import itertools
import math
import statistics
import sys
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

import msgspec
from msgspec.structs import replace

from loom_mesh.chain import planner
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.simulation import Simulation

DEFAULTS = {
    "node_count": 32,
    "training_seconds": 240,
    "apply_seconds": 20,
    "cpu_sigma": 0.2,
    "churn_per_hour": 0.3,
    "hostile_fraction": 0.1,
    "adversary": {"behaviors": ["withhold"]},
    "run": {"mesh": {"eviction_miss_count": 4}},
    "stall_seconds": 7200,
}


def find_node_id(state, host):
    return state.find_node_id(host.settings.key.transport_key)


def measure_delays(simulation):
    """Return samples of seconds by name, for the honest hosts that stopped permanently or joined."""
    chain, samples = list(simulation.monitor.chain.values()), defaultdict(list)
    events = simulation.monitor.records.events
    stop_times = {event.host_index: event.time for event in events if event.name == "stopped"}
    start_times = {event.host_index: event.time for event in reversed(events) if event.name == "started"}
    for index, start_time in start_times.items():
        host = simulation.hosts[index]
        node_id = find_node_id(simulation.monitor.latest_state, host)
        registered = [position for position, item in enumerate(chain) if node_id in item.state.registry]
        if registered and start_time:
            samples["start to registration"].append(chain[registered[0]].time - start_time)
        if host.is_running or not registered or registered[-1] + 1 == len(chain):
            continue
        removal = chain[registered[-1] + 1]
        later = [item for item in chain if item.time > stop_times[index]]
        miss = next((item for item in later if node_id in item.state.missed_heartbeats), None)
        if miss and removal.time > stop_times[index]:
            samples["crash to first miss"].append(miss.time - stop_times[index])
            samples["first miss to eviction"].append(removal.time - miss.time)
            samples["crash to eviction"].append(removal.time - stop_times[index])
    return samples


def count_false_evictions(simulation):
    """Count the removals of honest hosts that had never stopped."""
    events = simulation.monitor.records.events
    stop_times = {event.host_index: event.time for event in reversed(events) if event.name == "stopped"}
    hosts = {find_node_id(simulation.monitor.latest_state, host): host for host in simulation.hosts}
    chain = list(simulation.monitor.chain.values())
    return sum(
        not hosts[node_id].adversary and item.time < stop_times.get(hosts[node_id].index, math.inf)
        for parent, item in itertools.pairwise(chain)
        for node_id in set(parent.state.registry) - set(item.state.registry)
    )


def scale_traffic(config, factor):
    """Multiply the cap, links, checkpoint and datagrams. Control messages then weigh as little as in a large model."""
    plan, mesh = planner.create_plan(config.run, config.node_count), config.run.mesh
    planner.MAX_PLANNED_DATAGRAM_BYTES = factor * plan.datagram_bytes  # Keeps the simulation as fast as before.
    uplink = factor * 8 * plan.uplink_bytes_per_second
    mesh = replace(mesh, traffic_fraction=factor * mesh.traffic_fraction, uplink_bits_per_second=uplink)
    return replace(config, run=replace(config.run, mesh=mesh), checkpoint_bytes=factor * config.checkpoint_bytes)


def run_seed(config, scale, hours, seed):
    simulation = Simulation(scale_traffic(replace(config, seed=seed), scale))
    monitor, is_live = simulation.monitor, True
    while is_live and simulation.scheduler.now < 3600 * hours:
        is_live = simulation.run_to_epoch(monitor.latest_state.epoch + 1)
    state = monitor.latest_state
    seconds, samples = monitor.chain[state.epoch].time, measure_delays(simulation)
    running = [host for host in simulation.hosts if host.is_running and not host.adversary]
    voter_count = sum(find_node_id(state, host) in state.registry for host in running)
    print(
        f"seed {seed}: {'live' if is_live else 'STALLED'} after {seconds / 3600:.1f} h and {state.epoch} epochs, "
        f"{sum(bool(item.state.degraded_epoch_count) for item in monitor.chain.values())} incomplete, "
        f"{len({item.state.assignments[0].era.start_epoch for item in monitor.chain.values()})} eras; "
        f"{len(state.registry)} registered, {voter_count} of them honest and running, "
        f"quorum {compute_quorum(len(state.registry))}; {count_false_evictions(simulation)} false evictions; "
        f"{statistics.mean(monitor.records.window_bytes):.0f} bytes per node and epoch; "
        f"violations {dict(Counter(item.invariant for item in monitor.records.violations))}",
        flush=True,
    )
    times = [0, *(item.time for item in monitor.chain.values())]
    samples["epoch"] = [end - start for start, end in itertools.pairwise(times)]
    return is_live, samples


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE")
    parser.add_argument("--scale", type=int, default=16, help=scale_traffic.__doc__)
    parser.add_argument("--hours", type=float, default=6)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=4)
    parser.add_argument("--process-count", type=int, default=1)
    arguments = parser.parse_intermixed_args()
    config = msgspec.convert(DEFAULTS | tomllib.loads("\n".join(arguments.settings)), SimulationConfig)
    run = functools.partial(run_seed, config, arguments.scale, arguments.hours)
    with ProcessPoolExecutor(arguments.process_count) as executor:
        results = list(executor.map(run, range(arguments.first_seed, arguments.first_seed + arguments.seed_count)))
    stall_count = sum(not is_live for is_live, _ in results)
    print(f"{stall_count} stalls in {sum(sum(samples['epoch']) for _, samples in results) / 3600:.0f} h")
    for name in sorted({name for _, samples in results for name in samples}):
        values = [value for _, samples in results for value in samples[name]]
        mean, percentile = statistics.mean(values), sorted(values)[int(0.95 * len(values))]
        print(f"{name}: mean {mean:.0f} s, 95% {percentile:.0f} s, longest {max(values):.0f} s, {len(values)} samples")
    return 1 if stall_count else 0


if __name__ == "__main__":
    sys.exit(main())
