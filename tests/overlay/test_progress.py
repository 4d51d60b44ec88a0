"""The progress state follows the ledger's latest entry and the tip."""

from loom_mesh.overlay.progress import Progress, ProgressMonitor
from loom_mesh.overlay.timing import Timing
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler


def create_monitor():
    """It is overdue after 20 s, and paused after 82 s."""
    scheduler = Scheduler()
    return scheduler, ProgressMonitor(ProcessClock(scheduler, 1000), Timing(10, 0, 0.25, 1000), epoch=5)


def test_state_escalates_without_blocks_until_one_is_finalized():
    scheduler, monitor = create_monitor()
    states = []
    for seconds in (19, 1, 61, 2):
        scheduler.advance_time(seconds)
        states.append(monitor.get_state())
    assert states == [Progress.ON_TIME, Progress.OVERDUE, Progress.OVERDUE, Progress.PAUSED]
    monitor.record_entry(6)
    monitor.record_finalization(6)
    assert monitor.get_state() == Progress.ON_TIME and not monitor.is_tip_overdue()


def test_stuck_tip_is_behind_while_the_ledger_grows_and_paused_afterwards():
    scheduler, monitor = create_monitor()
    monitor.record_entry(6)
    assert monitor.get_state() == Progress.ON_TIME
    for epoch in range(7, 20):
        scheduler.advance_time(10)
        monitor.record_entry(epoch)
        assert monitor.get_state() == Progress.BEHIND and not monitor.is_ledger_overdue()
    assert monitor.is_tip_overdue(grace_seconds=100) and not monitor.is_tip_overdue(grace_seconds=120)
    scheduler.advance_time(83)
    assert monitor.get_state() == Progress.PAUSED and monitor.is_ledger_overdue()
