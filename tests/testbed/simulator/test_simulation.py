import json

import pytest

from loom_mesh.testbed.emulation.routing import Addressing
from loom_mesh.testbed.simulator.__main__ import main
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.network import Link, VirtualNetwork
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler
from loom_mesh.testbed.simulator.shards import open_simulation
from loom_mesh.testbed.simulator.simulation import run_simulation


class LinkPair:
    """Two links of 1,000 bytes per second."""

    def __init__(self):
        self.scheduler, self.arrival_times = Scheduler(), []
        self.network = VirtualNetwork(self.scheduler, SimulationConfig(jitter_seconds=0, nat_timeout_seconds=30))
        self.links = [Link(index, Addressing(f"198.18.0.{index}"), 1000, 0.05) for index in range(2)]
        for link in self.links:
            link.receiver = ProcessClock(self.scheduler), lambda *_: self.arrival_times.append(self.scheduler.now)
            self.network.add_link(link)

    def send_datagrams(self, source_index, count=1):
        """Return the arrival times of datagrams that take 100 bytes on the link."""
        self.arrival_times = []
        for _ in range(count):
            self.network.send_datagram(self.links[source_index], bytes(58), self.links[1 - source_index].address)
        self.scheduler.advance_time(20)
        return self.arrival_times


def test_uplink_serializes_datagrams():
    assert LinkPair().send_datagrams(1, count=2) == pytest.approx([0.2, 0.3])


@pytest.mark.parametrize(("action", "expected"), [("partition", [0, 0]), ("drop_outbound", [1, 0]), ("delay", [1, 1])])
def test_network_fault_acts_in_its_directions(action, expected):
    pair = LinkPair()
    pair.network.add_fault(Fault(0, action, (0,), delay_seconds=1))
    assert [len(pair.send_datagrams(source_index)) for source_index in (1, 0)] == expected


def test_paused_process_gets_its_timers_late_and_in_order():
    scheduler, fired = Scheduler(), []
    clock = ProcessClock(scheduler)
    clock.resume_time = 5
    clock.call_later(2, lambda: fired.append(("second", clock.time())))
    clock.call_later(1, lambda: fired.append(("first", clock.time())))
    scheduler.advance_time(10)
    assert fired == [("first", 5), ("second", 5)]


def test_seed_determines_the_trace():
    settings = {"node_count": 10, "epoch_count": 5, "hostile_fraction": 0.1, "loss_fraction": 0.02, "churn_per_hour": 5}
    first, repeated, other = (
        create_report(run_simulation(create_small_config(seed=seed, **settings))) for seed in (1, 1, 2)
    )
    assert first == repeated
    assert first.trace_digest != other.trace_digest


def test_mesh_finalizes_with_real_signatures():
    report = create_report(run_simulation(create_small_config(node_count=4, epoch_count=4, real_signatures=True)))
    assert (report.violations, report.merged_fraction) == ([], 1)


@pytest.mark.slow
def test_sharded_simulation_agrees_with_a_single_process():
    reports = []
    for shard_count in (1, 2):
        with open_simulation(
            create_small_config({"group_count": 2}, node_count=32, shard_count=shard_count)
        ) as simulation:
            simulation.run_to_epoch(8)
        reports.append(create_report(simulation))
        assert len({event.host_index for event in simulation.monitor.records.events}) == 32
    assert reports[1].violations == []
    assert reports[1].mean_window_bytes == pytest.approx(reports[0].mean_window_bytes, rel=0.1)


def test_command_line_reports_success_stalls_and_bad_settings(capsys):
    assert main(["node_count=4", "epoch_count=2", "--json"]) == 0
    assert len(json.loads(capsys.readouterr().out)["epoch_durations_seconds"]) == 2
    assert main(["node_count=4", "loss_fraction=1", "stall_seconds=50", "--trace", "node3 started"]) == 1
    output = capsys.readouterr().out
    assert "liveness" in output and "node3 started" in output
    with pytest.raises(SystemExit):
        main(["nodes=4"])
    assert "unknown field `nodes`" in capsys.readouterr().err
