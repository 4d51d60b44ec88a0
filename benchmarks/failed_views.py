"""Simulates a scenario in which chosen epochs have failed views, and prints their traffic windows.

FAILED_VIEWS=12:silent:2,15:lock:1 python -m benchmarks.failed_views scenarios/benchmark-512.toml --epochs 17

Each item is an epoch, a fault and the number of views that it fails. `silent` leaders propose nothing. With `lock`,
all nodes vote but no prepare certificate forms. A large `--set mesh.payload_bytes` gives a small mesh the load of a
large one. The faults come from the environment, so that they apply to every shard.
"""

import os

from msgspec.structs import replace

from benchmarks.epoch_time import create_config, parse_options
from loom_mesh.chain.records import Kind
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.testbed.simulator.report import create_report, format_report
from loom_mesh.testbed.simulator.shards import open_simulation


def inject_faults(text):
    items = (item.split(":") for item in text.split(",") if item)
    view_counts = {(int(epoch), fault): int(count) for epoch, fault, count in items}
    accept_certificate, send_proposal = Consensus._accept_certificate, Consensus._send_proposal
    sign_template = Consensus.sign_template

    def accept_later_certificate(consensus, certificate, sender=None):
        topic = certificate.topic
        if topic.kind != Kind.PREPARE or topic.index >= view_counts.get((topic.epoch, "lock"), 0):
            accept_certificate(consensus, certificate, sender)

    def send_later_proposal(consensus, view, block):
        if view >= view_counts.get((consensus.log.epoch, "silent"), 0):
            send_proposal(consensus, view, block)

    def sign_other_template(consensus, epoch, *arguments):
        if (epoch, "silent") not in view_counts:
            sign_template(consensus, epoch, *arguments)

    Consensus._accept_certificate, Consensus._send_proposal = accept_later_certificate, send_later_proposal
    Consensus.sign_template = sign_other_template


inject_faults(os.environ.get("FAILED_VIEWS", ""))


def main():
    options = parse_options(__doc__)
    with open_simulation(replace(create_config(options), shard_count=options.shard_count)) as simulation:
        simulation.run_to_epoch(options.epochs)
    print(format_report(create_report(simulation)))


if __name__ == "__main__":
    main()
