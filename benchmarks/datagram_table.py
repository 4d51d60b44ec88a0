"""Simulates a scenario, and itemizes the datagrams that honest nodes send: their bytes, and how long they wait.

python -m benchmarks.datagram_table scenarios/benchmark-4000.toml --node-count 200 --epochs 18 --first-epoch 8

A message waits for its path, and then for the uplink, in the pacer or in the router. Waits are means in true seconds.
The last column names the datagrams that occupied the uplink longest meanwhile.
"""

from collections import Counter, defaultdict

from benchmarks.epoch_time import create_config, parse_options
from benchmarks.vote_latency import observe_method
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.pacer import Pacer
from loom_mesh.network.paths import PathManager
from loom_mesh.testbed.simulator.endpoint import ObservedEndpoint
from loom_mesh.testbed.simulator.monitor import Monitor
from loom_mesh.testbed.simulator.simulation import Simulation

ROW_COUNT, CAUSE_COUNT = 40, 3


class DatagramRecorder:
    def __init__(self, config):
        self.message = None  # The one whose datagram is leaving.
        self.submit_times, self.queue_times = {}, {}  # By message.
        self.transmissions = defaultdict(list)  # By host: the start, the end and the label of each datagram.
        self.totals, self.causes = defaultdict(Counter), defaultdict(Counter)  # By label.
        observe_method(PathManager, "submit_message", lambda _, item: self.record_time(self.submit_times, item))
        observe_method(Pacer, "queue_message", lambda _, item: self.record_time(self.queue_times, item))
        observe_method(ObservedEndpoint, "_send_fragment", self.record_fragment)
        observe_method(Monitor, "record_datagram", self.record_datagram)
        self.simulation = Simulation(config)  # Each pacer keeps the method that it gets here.

    def record_time(self, times, message):
        times.setdefault(message, self.simulation.scheduler.now)

    def record_fragment(self, endpoint, message, index, is_repair):
        self.message = message

    def record_datagram(self, monitor, host, label, _, byte_count):
        """The further messages of a bundle count as bytes, but not as datagrams."""
        message, self.message, link, transmissions = self.message, None, host.link, self.transmissions[host]
        if host.adversary:
            return
        self.totals[label]["bytes"] += byte_count
        if transmissions and transmissions[-1][1] == link.idle_time:
            return
        self.totals[label]["datagrams"] += 1
        start_time = link.idle_time - (byte_count + TransportLimits.link_overhead_bytes) / link.uplink_bytes_per_second
        if (queue_time := self.queue_times.pop(message, None)) is not None:
            self.totals[label].update(messages=1, path_seconds=queue_time - self.submit_times.pop(message, queue_time))
            for other_start_time, other_end_time, other_label in reversed(transmissions):
                if other_end_time <= queue_time:
                    break
                self.causes[label][other_label] += other_end_time - max(other_start_time, queue_time)
        transmissions.append((start_time, link.idle_time, label))

    def print_table(self, window_count, time_compression):
        total = sum(self.totals.values(), Counter())
        own_bytes = sum(item["bytes"] for label, item in self.totals.items() if label.startswith("transport"))
        print(
            f"per node and epoch: {total['bytes'] / window_count:.0f} bytes in {total['datagrams'] / window_count:.1f} "
            f"datagrams; the transport's own: {own_bytes / window_count:.0f} bytes"
        )
        print(f"{'':32} bytes datagrams  path uplink")
        for label, item in sorted(self.totals.items(), key=lambda pair: -pair[1]["bytes"])[:ROW_COUNT]:
            factor, causes = time_compression / max(1, item["messages"]), self.causes[label]
            print(
                f"{label:32} {item['bytes'] / window_count:5.0f} {item['datagrams'] / window_count:9.2f}",
                f"{factor * item['path_seconds']:5.2f} {factor * causes.total():6.2f} ",
                ", ".join(f"{name} {factor * seconds:.2f}" for name, seconds in causes.most_common(CAUSE_COUNT)),
            )


def main():
    options = parse_options(__doc__)
    recorder = DatagramRecorder(config := create_config(options))
    simulation = recorder.simulation
    simulation.run_to_epoch(options.first_epoch)
    recorder.totals.clear()
    recorder.causes.clear()
    simulation.run_to_epoch(options.epochs)
    honest_count = sum(host.is_running and not host.adversary for host in simulation.hosts)
    window_count = honest_count * (options.epochs - options.first_epoch)
    recorder.print_table(window_count, config.scenario.time_compression if config.scenario else 1)


if __name__ == "__main__":
    main()
