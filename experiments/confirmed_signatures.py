"""Asks the aggregators for this node's unlogged signatures before each new one. See journal/bugs/memory-snapshots.md.

Usage: python experiments/confirmed_signatures.py SEED on|off
"""

import statistics
import sys
from collections.abc import Callable
from pathlib import Path

from loom_mesh.chain.records import Kind
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.consensus import service
from loom_mesh.consensus.effects import WriteVoteLog
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import SignatureQuery, SignatureReport
from loom_mesh.node.rollback_check import RETRY_HOPS, verify_own_vote
from loom_mesh.node.signing_guard import SigningGuard
from loom_mesh.testbed.simulator.simulation import Simulation
from loom_mesh.testbed.simulator.timeline import convert_scenario

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "restart-240.toml"
FIRST_EPOCH, LAST_EPOCH = 5, 12


def install_confirmations() -> None:
    """One answer suffices, which is the cheapest variant."""
    write_vote_log, handle_report = SigningGuard.write_vote_log, SigningGuard.handle_report
    waiting: dict[SigningGuard, list[tuple[WriteVoteLog, Callable[[], object]]]] = {}

    def send_query(guard: SigningGuard, effect: WriteVoteLog, attempt: int) -> None:
        services, log = guard._services, effect.log
        if not (any(item is effect for item, _ in waiting.get(guard, ())) and guard.may_sign(log.epoch)):
            return
        kind = Kind.COMMIT if log.lock else Kind.PREPARE
        peers = [
            item for item in services.consensus.list_vote_candidates(kind, log.view) if item != services.local.node_id
        ]
        query = SignatureQuery(log.epoch, services.votes.get_logged_views())
        services.outbox.send_message(
            peers[attempt % max(1, len(peers)) :][:1], query, TrafficAccount.FINALITY, Priority.VOTE
        )
        delay_seconds = RETRY_HOPS * services.local.timing.hop_seconds
        services.outbox.call_later(delay_seconds, lambda: send_query(guard, effect, attempt + 1))

    def defer_signature(guard: SigningGuard, effect: WriteVoteLog, on_released: Callable[[], object]) -> None:
        if effect.log == guard._votes.get_log(effect.log.epoch):
            write_vote_log(guard, effect, on_released)
        else:
            waiting.setdefault(guard, []).append((effect, on_released))
            send_query(guard, effect, 0)

    def release_signatures(guard: SigningGuard, peer: Peer, report: SignatureReport) -> None:
        handle_report(guard, peer, report)
        if any(verify_own_vote(guard._services.local, vote) for vote in guard._votes.list_unlogged_votes(report)):
            guard._votes.discard_log()
        for effect, on_released in waiting.pop(guard, ()):
            write_vote_log(guard, effect, on_released)

    for name, method in (("write_vote_log", defer_signature), ("handle_report", release_signatures)):
        setattr(SigningGuard, name, method)
    service.MAX_SIGNATURE_REPORT_COUNT = 64


def main(seed: int, is_confirming: bool) -> None:
    if is_confirming:
        install_confirmations()
    simulation = Simulation(convert_scenario(read_scenario(SCENARIO_PATH, [f"seed={seed}", "faults=[]"])))
    simulation.run_to_epoch(LAST_EPOCH)
    chain, records = simulation.monitor.chain, simulation.monitor.records
    seconds = (chain[LAST_EPOCH].time - chain[FIRST_EPOCH].time) / (LAST_EPOCH - FIRST_EPOCH)
    windows, cap_bytes = records.window_bytes, simulation.genesis.plan.traffic_cap_bytes
    print(
        f"{seconds:.1f} s per epoch; windows: mean {statistics.fmean(windows):.0f}, largest {max(windows)} bytes; "
        f"{sum(count > cap_bytes for count in windows)} above {cap_bytes=}"
    )


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2] == "on")
