"""Runs many seeds of a scenario family, and requires progress after healing. Exit status 1 means that a seed failed."""

import argparse
import functools
import gc
import multiprocessing
import statistics
import sys
import traceback
from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.node.vote_store import LOG_KEY
from loom_mesh.storage.archive import Archive
from loom_mesh.testbed.simulator.diagnostics import format_node_states, format_trace
from loom_mesh.testbed.simulator.ordinary_events import OrdinaryEventSimulation, draw_ordinary_scenario
from loom_mesh.testbed.simulator.quorum_faults import QuorumFaultSimulation, draw_quorum_scenario
from loom_mesh.testbed.simulator.random_scenarios import HEALING_SECONDS, SCENARIO_FAMILIES
from loom_mesh.testbed.simulator.records import Violation
from loom_mesh.testbed.simulator.shards import GC_THRESHOLDS
from loom_mesh.testbed.simulator.simulation import Simulation

EPOCHS_AFTER_HEALING = 13  # The last ten count for the progress verdict.
SNAPSHOT_TIMEOUT_FACTOR = 8  # Within the cap, a full-size snapshot takes over 40 epochs.
MIN_SCENARIO_EPOCHS = 32  # In fewer, single empty blocks would decide the progress verdict.
ORDINARY_FAMILY, BARE_QUORUM_FAMILY = "ordinary", "bare_quorum"
# Their events depend on the chain, so they are drawn during the run.
EVENT_FAMILIES: dict[str, Callable[[int], OrdinaryEventSimulation | QuorumFaultSimulation]] = {
    ORDINARY_FAMILY: lambda seed: OrdinaryEventSimulation(draw_ordinary_scenario(seed)),
    BARE_QUORUM_FAMILY: lambda seed: QuorumFaultSimulation(draw_quorum_scenario(seed)),
}


class SeedResult(NamedTuple):
    seed: int
    epoch_count: int
    resume_seconds: float  # From healing to the next finalization.
    max_charged_bytes: float  # The worst traffic per allowance.
    violations: list[Violation]
    progress_failures: list[str]


class BoundedFaultSimulation(Simulation):
    """Keeps at most f nodes of every registry hostile: when evictions lower f, a hostile node stops deviating."""

    def advance_time(self, seconds: float) -> None:
        previous_registry = self.monitor.latest_state.registry
        super().advance_time(seconds)
        registry = self.monitor.latest_state.registry
        if registry == previous_registry:
            return
        hostile = [
            host for host in self.hosts[: self.config.node_count] if host.is_deviating and host.index in registry
        ]
        names = {host.settings.name for host in hostile[(len(registry) - 1) // 3 :]}
        for host in self.hosts:
            if host.adversary and host.settings.name in names:
                # Its twin's votes would otherwise make it abstain, so that it would still count as faulty.
                Archive(self.rules, host.disk).write_values({LOG_KEY: VoteLog(self.monitor.latest_state.epoch + 1)})
                self.replace_adversary(host, replace(host.adversary, behaviors=()))
                if host.index >= self.config.node_count:
                    self.stop_process(host)
                    self.network.remove_twin(host.link)

    def check_recovery(self) -> float:
        """Run past the faults, and return the seconds from the end of the last one to the next finalization."""
        healing_time = self._run_past_faults()
        epoch = max(self.monitor.latest_state.epoch + EPOCHS_AFTER_HEALING, MIN_SCENARIO_EPOCHS if self.timeline else 0)
        timeout_seconds = self.config.stall_seconds * (SNAPSHOT_TIMEOUT_FACTOR if self.timeline else 1)
        start_counts = {host.index: host.start_count for host in self.hosts}

        def list_lagging_hosts() -> list[int]:
            """Churn goes on, so later starts do not count."""
            indices = self.list_lagging_hosts(epoch)
            return [index for index in indices if start_counts.get(index) == self.hosts[index].start_count]

        if self.run_to_epoch(epoch) and not self.run_until(lambda: not list_lagging_hosts(), timeout_seconds):
            self.monitor.add_violation("recovery", f"hosts {list_lagging_hosts()} are behind or unregistered")
        self.monitor.record_end()
        later_times = (item.time for item in self.monitor.chain.values() if item.time > healing_time)
        return min(later_times, default=self.scheduler.now) - healing_time

    def _run_past_faults(self) -> float:
        """Return the time at which the last fault ended."""
        if timeline := self.timeline:
            if self.run_to_epoch(max((fault.at_epoch for fault in timeline.pending_faults.values()), default=0)):
                self.run_until(lambda: not (timeline.pending_faults or timeline.has_timed_fault))
            return self.scheduler.now
        healing_time = max(fault.start_seconds + (fault.duration_seconds or 0) for fault in self.config.faults)
        self.run_until(lambda: False, max(HEALING_SECONDS, healing_time))
        return healing_time


def create_simulation(
    family: str, seed: int
) -> BoundedFaultSimulation | OrdinaryEventSimulation | QuorumFaultSimulation:
    if family in EVENT_FAMILIES:
        return EVENT_FAMILIES[family](seed)
    return BoundedFaultSimulation(SCENARIO_FAMILIES[family](seed))


def run_seed(family: str, seed: int, trace_pattern: str | None = None) -> SeedResult:
    simulation, resume_seconds = create_simulation(family, seed), 0.0
    try:
        resume_seconds = simulation.check_recovery()
    except Exception:
        simulation.monitor.add_violation("crash", traceback.format_exc(-4))
    if trace_pattern:
        print(simulation.config, format_trace(simulation, trace_pattern), format_node_states(simulation), sep="\n")
    records = simulation.monitor.records
    charged_bytes = records.worst_window.window.charged_bytes if records.worst_window else 0.0
    epoch, failures = simulation.monitor.latest_state.epoch, simulation.monitor.judge_progress().failures
    violations = records.violations
    if family in EVENT_FAMILIES:  # Each has its own progress verdict, and availability outranks the cap in its pauses.
        violations, failures = [item for item in violations if item.invariant != "traffic"], []
    return SeedResult(seed, epoch, resume_seconds, charged_bytes, violations, failures)


def main(arguments: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(prog="python -m loom_mesh.testbed.simulator.campaign", description=__doc__)
    parser.add_argument("family", choices=[*SCENARIO_FAMILIES, *EVENT_FAMILIES])
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--process-count", type=int, help="default: one per core")
    parser.add_argument("--trace", metavar="REGEX", help="print each scenario and its matching events")
    options = parser.parse_args(arguments)
    if options.seed_count < 1:
        parser.error(f"--seed-count={options.seed_count} must be positive")
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    results, failure_counts = [], Counter[str]()
    with multiprocessing.get_context("spawn").Pool(options.process_count, gc.set_threshold, GC_THRESHOLDS) as pool:
        for result in pool.imap_unordered(
            functools.partial(run_seed, options.family, trace_pattern=options.trace), seeds
        ):
            results.append(result)
            for failure in result.progress_failures[:1]:
                failure_counts["progress"] += 1
                print(f"seed {result.seed}: progress: {failure}", flush=True)
            for invariant, time, description in {item.invariant: item for item in result.violations[::-1]}.values():
                failure_counts[invariant] += 1
                worst = f" (worst: {result.max_charged_bytes:.0f} bytes)" if invariant == "traffic" else ""
                print(f"seed {result.seed}: {invariant}{worst}, first at {time:.2f} s: {description}", flush=True)
    resume_seconds = [result.resume_seconds for result in results]
    print(
        f"{len(results)} seeds, {sum(result.epoch_count for result in results)} epochs; finalization resumed after "
        f"{statistics.median(resume_seconds):.1f} s (median), {max(resume_seconds):.1f} s (worst); "
        f"worst traffic {max(result.max_charged_bytes for result in results):.0f} bytes; "
        f"failed seeds by invariant: {dict(failure_counts)}"
    )
    return 1 if failure_counts else 0


if __name__ == "__main__":
    sys.exit(main())
