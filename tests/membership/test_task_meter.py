"""Closes the feedback loop of the task duration over a model of the pipeline, in which all groups are alike."""

from types import SimpleNamespace

import pytest

from loom_mesh.membership.task_meter import TaskMeter

NETWORK_SECONDS = 10


def run_pipeline(
    meter,
    depth,
    task_seconds,
    training_seconds,
    first_epoch=1,
    stall_seconds=0,
    apply_seconds=0.0,
    min_seconds=None,
    wait_seconds=0,
    group_count=4,
    attestation_seconds=0,
    roofline_seconds=NETWORK_SECONDS / 2,
):
    """Return the declarations and the lateness after 30 epochs. A stall is a failed view in every second epoch."""
    times, attestation_time, overlap_count = [0.0] * depth, 0.0, max(1, depth - 1)
    merged = SimpleNamespace(commitments=(b"update",))
    for epoch in range(first_epoch, first_epoch + 30):
        attestation_time = max(attestation_time, times[-depth]) + training_seconds
        end_time = max(attestation_time, times[-overlap_count]) + overlap_count * (NETWORK_SECONDS + wait_seconds)
        has_failed_view = stall_seconds > 0 and epoch % 2 == 0
        times.append(max(end_time, times[-1] + NETWORK_SECONDS) + has_failed_view * stall_seconds)
        assignment = SimpleNamespace(
            epoch=epoch, base_epoch=epoch - depth, task_seconds=task_seconds, residual_start_epochs=(1,)
        )
        is_late = meter.record_attestation(assignment, attestation_time + attestation_seconds, attestation_seconds / 4)
        meter.record_finalization(SimpleNamespace(epoch=epoch, recent=[merged]), times[-1], has_failed_view)
    assignments = [SimpleNamespace(era=SimpleNamespace(group_count=group_count))]
    state = SimpleNamespace(
        controls=SimpleNamespace(max_task_seconds=1000), registry=range(16), assignments=assignments
    )
    config = SimpleNamespace(min_task_seconds=min_seconds, pipeline_depth=depth)
    plan = SimpleNamespace(roofline_epoch_seconds=roofline_seconds, min_epoch_seconds=0)
    timing = SimpleNamespace(apply_seconds=apply_seconds, estimate_phase_seconds=lambda _: NETWORK_SECONDS / 4)
    local = SimpleNamespace(state=state, config=config, plan=plan, timing=timing)
    return meter.create_declarations(local), is_late


@pytest.mark.parametrize("depth", [1, 2, 3])
@pytest.mark.parametrize("training_seconds", [1, 10, 15, 600])
def test_declared_duration_does_not_depend_on_the_training_time(depth, training_seconds):
    (declaration,), _ = run_pipeline(TaskMeter(depth), depth, training_seconds, training_seconds)
    assert declaration.milliseconds == 1000 * NETWORK_SECONDS


def test_failed_views_do_not_lengthen_the_declared_duration():
    meter = TaskMeter(3)
    expected = run_pipeline(meter, 3, 10, 9)
    assert run_pipeline(meter, 3, 10, 9, first_epoch=100, stall_seconds=50) == expected
    assert run_pipeline(TaskMeter(3), 3, 10, 9, stall_seconds=50) == ((), False)


@pytest.mark.parametrize(("wait_seconds", "expected_seconds"), [(3, 12.61), (10, 16)])
def test_wait_for_a_slower_group_does_not_sustain_a_long_duration(wait_seconds, expected_seconds):
    (declaration,), _ = run_pipeline(TaskMeter(3), 3, NETWORK_SECONDS + wait_seconds, 9, wait_seconds=wait_seconds)
    assert declaration.milliseconds == pytest.approx(1000 * expected_seconds, abs=1)


@pytest.mark.parametrize("roofline_seconds", [5, 10, 100])
def test_many_groups_shorten_tasks_that_pace_the_mesh(roofline_seconds):
    (declaration,), _ = run_pipeline(TaskMeter(3), 3, 10, 9, group_count=64, roofline_seconds=roofline_seconds)
    assert declaration.milliseconds == pytest.approx(8500, abs=1)


def test_delay_of_the_attestation_is_no_lateness_of_a_short_task():
    assert not run_pipeline(TaskMeter(3), 3, 0.7, 0.7, attestation_seconds=0.6)[1]


def test_task_outlasts_the_fixed_work_of_a_node():
    (declaration,), _ = run_pipeline(TaskMeter(3), 3, 10, 9, apply_seconds=5)
    assert declaration.milliseconds == 30_000


def test_task_lasts_at_least_the_configured_minimum():
    (declaration,), _ = run_pipeline(TaskMeter(3), 3, 10, 9, min_seconds=26)
    assert declaration.milliseconds == 26_000


@pytest.mark.parametrize(
    ("task_seconds", "training_seconds", "is_late"), [(10, 9, False), (10, 14, True), (2, 2, False), (60, 55, False)]
)
def test_group_is_late_only_if_its_tasks_take_longer_than_planned(task_seconds, training_seconds, is_late):
    assert run_pipeline(TaskMeter(3), 3, task_seconds, training_seconds)[1] == is_late
