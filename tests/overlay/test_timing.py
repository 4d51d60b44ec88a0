import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import create_plan
from loom_mesh.overlay.timers import Timers
from loom_mesh.overlay.timing import PhaseSeconds, TimingEstimator
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler

REGISTRY_SIZE = 64


@pytest.fixture
def estimator():
    return TimingEstimator(create_plan(RunConfig(), REGISTRY_SIZE))


def test_samples_that_consist_of_timeouts_do_not_lengthen_the_timeouts_without_bound(estimator):
    timings = [estimator.estimate_timing()]
    for _ in range(100):
        seconds = 3 * timings[-1].epoch_seconds
        estimator.record_epoch(seconds)
        estimator.record_phase(PhaseSeconds(2 * seconds, seconds), REGISTRY_SIZE)
        timings.append(estimator.estimate_timing())
    assert timings[0] != timings[50] == timings[100]


def test_one_pause_does_not_change_the_estimates(estimator):
    for seconds in (12, 12, 12, 12, 5000):
        estimator.record_epoch(seconds)
    timing = estimator.estimate_timing()
    assert timing.epoch_seconds == timing.min_epoch_seconds == 12


def test_own_slow_task_lengthens_deadlines_but_not_the_evidence_for_a_base(estimator):
    expected_seconds = estimator.estimate_timing().min_epoch_seconds
    estimator.record_task(300)
    timing = estimator.estimate_timing()
    assert (timing.epoch_seconds, timing.min_epoch_seconds) == (300, expected_seconds)


def test_one_peer_cannot_lengthen_any_estimate(estimator):
    estimator.record_peer_estimates([60, 60, 1000])
    timing = estimator.estimate_timing()
    assert timing.min_epoch_seconds <= timing.epoch_seconds == 60


def test_assumed_latency_does_not_lengthen_the_evidence_for_a_base_after_a_start():
    estimator = TimingEstimator(create_plan(RunConfig(mesh=MeshConfig(uplink_bits_per_second=125_000)), 512))
    assert estimator.estimate_timing().min_epoch_seconds > 2.5
    estimator.record_peer_estimates([0.001, 1.7, 1000])
    assert estimator.estimate_timing().min_epoch_seconds == 1.7


def test_timer_keeps_its_earliest_deadline_and_ends_with_its_set():
    scheduler, expiries = Scheduler(), []
    timers = Timers(ProcessClock(scheduler))
    for name, delay in [("first", 2), ("first", 1), ("first", 3), ("second", 9)]:
        timers.schedule(name, delay, lambda: expiries.append(scheduler.now))
    scheduler.advance_time(5)
    timers.close()
    scheduler.advance_time(10)
    assert expiries == [1]


def test_follower_of_a_fast_mesh_assumes_no_longer_epochs_than_its_peers_report():
    estimator = TimingEstimator(create_plan(RunConfig(mesh=MeshConfig(uplink_bits_per_second=1e8)), 16))
    estimator.record_peer_estimates([0.001, 0.3, 500])
    assert estimator.estimate_timing().epoch_seconds == pytest.approx(0.3, rel=0.1)


def test_spread_grows_with_long_tasks(estimator):
    estimator.record_task(240)
    for _ in range(7):
        estimator.record_epoch(240)
        estimator.record_phase(PhaseSeconds(3, 2), REGISTRY_SIZE)
    assert estimator.estimate_timing().spread_seconds == 30


def test_five_default_blocks_lengthen_the_usual_epoch_by_under_a_third(estimator):
    estimator.record_task(15)
    for _ in range(7):
        estimator.record_epoch(20)
    for seconds in (70, 120, 150, 180, 230):
        estimator.record_epoch(seconds, has_failed_view=True)
    assert 20 < estimator.estimate_timing().epoch_seconds < 20 * 4 / 3
