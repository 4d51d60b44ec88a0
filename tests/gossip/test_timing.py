from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import create_plan
from loom_mesh.gossip.timing import LatencyEstimator, RoundTripEstimator, Timers
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler


def test_named_timer_keeps_its_earliest_deadline_and_ends_with_its_owner():
    scheduler, fired = Scheduler(), []
    timers = Timers(ProcessClock(scheduler))
    for name, delay in [("first", 3), ("first", 1), ("first", 2), ("second", 5)]:
        timers.schedule(name, delay, lambda: fired.append(scheduler.now))
    scheduler.advance_time(4)
    timers.close()
    timers.schedule("third", 1, lambda: fired.append(scheduler.now))
    scheduler.advance_time(4)
    assert fired == [1]


def test_latency_estimate_ignores_an_outlier_and_follows_a_lasting_change():
    estimator = LatencyEstimator(create_plan(RunConfig(), 64))
    for seconds in [20] * 7 + [5000]:
        estimator.record_latency(seconds)
    assert estimator.latency_seconds == 20
    for _ in range(30):
        estimator.record_latency(200)
    assert estimator.latency_seconds == 200


def test_transfer_timeout_follows_the_majority_of_recent_round_trips():
    scheduler, plan = Scheduler(), create_plan(RunConfig(), 32)
    estimator = RoundTripEstimator(plan, ProcessClock(scheduler), lambda: 0)
    for seconds, expected_timeout in [(9, 0), (1, 0), (1, 2), (5, 2), (5, 10)]:
        estimator.record_round_trip(seconds)
        assert estimator.get_min_timeout() == expected_timeout
    scheduler.advance_time(plan.nominal_epoch_seconds)
    assert estimator.get_min_timeout() == 0
