"""Cuts the link counters in a history into the windows that P5 bounds."""

from collections.abc import Callable

from loom_mesh.testbed.adversaries.catalog import is_abstaining
from loom_mesh.testbed.checker.history import (
    FaultChanged,
    Finalized,
    History,
    NodeLoaded,
    NodePaused,
    NodeStarted,
    NodeStopped,
    WindowStarted,
)
from loom_mesh.testbed.checker.pauses import PauseTimeline
from loom_mesh.testbed.checker.recorded_chain import RecordedChain
from loom_mesh.testbed.checker.windows import TrafficWindow, WindowTracker


def _create_abstention_test(history: History, start: NodeStarted) -> Callable[[int], bool]:
    adversary, has_twin = history.hosts.profiles[start.slot].adversary, history.scenario.hostile.duplicate_keys
    return lambda epoch: adversary is not None and is_abstaining(adversary, has_twin, epoch)


def replay_history(history: History, chain: RecordedChain) -> tuple[PauseTimeline, list[TrafficWindow]]:
    windows: list[TrafficWindow | None] = []
    pauses = PauseTimeline(history.genesis)
    tracker = WindowTracker(pauses)
    starts: dict[str, NodeStarted] = {}
    epochs: dict[str, int] = {}
    event_types = Finalized, WindowStarted, NodeStarted, NodeLoaded, NodeStopped, NodePaused, FaultChanged
    for event in history.select_types(*event_types):
        time = event.time
        match event:
            case Finalized(node=node, epoch=epoch):
                epochs[node] = epoch
                if node in tracker:
                    pauses.record_state(time, chain.states[min(epoch, chain.last_epoch)])
                pauses.record_finalization(time, node, epoch)
                if node in tracker:
                    windows.append(
                        tracker.record_finalization(
                            time, node, epoch, event.is_live, event.counters, event.payload_bytes
                        )
                    )
            case WindowStarted(node=node) if node in tracker:
                windows.append(tracker.record_early_start(time, node, event.epoch, event.counters))
            case NodeStarted(node=node):
                starts[node] = event
            case NodeLoaded(node=node):
                start, epochs[node] = starts[node], event.epoch
                abstention_test = _create_abstention_test(history, start)
                pauses.record_start(time, node, event.epoch, start.disk != "intact", abstention_test)
                if not start.is_hostile:
                    tracker.record_start(time, node, event.epoch, start.counters)
            case NodeStopped(node=node):
                pauses.record_stop(time, node)
                pauses.remove_outage(time, node)
                if event.counters and node in tracker:
                    windows.append(tracker.record_stop(time, node, epochs[node], event.counters))
            case NodePaused(node=node, is_paused=True):
                pauses.add_outage(time, node, "suspension", [node])
            case NodePaused(node=node):
                pauses.remove_outage(time, node)
            case FaultChanged(is_active=True):
                kind = history.scenario.faults[event.fault_index].outage_kind
                if kind and kind != "suspension":
                    pauses.add_outage(time, event.fault_index, kind, history.find_nodes(event.slots))
            case FaultChanged(is_active=False):
                pauses.remove_outage(time, event.fault_index)
    return pauses, [window for window in windows if window]
