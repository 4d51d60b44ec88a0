"""A node learns from its peers how low the loss was before its start."""

import math

import msgspec
import pytest

from loom_mesh.api.loss_baseline import BASELINE_KEY, LossBaseline
from loom_mesh.network.messages import LossReport, decode_message
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

OWN_BASELINE = LossBaseline(50, 3.0, 0, 50)


def complete_survey(simulation, host):
    while (reports := host.process.core.survey_losses()) is None:
        simulation.advance_time(2)
    return OWN_BASELINE.add_reports(reports)


def test_newcomer_learns_the_lowest_loss_of_most_peers_and_passes_it_on():
    simulation = Simulation(create_small_config(node_count=6))
    assert simulation.run_to_epoch(2)
    first, second, *others = simulation.hosts
    baselines = [LossBaseline(0, loss, 0, is_complete=True) for loss in (0.1, 2.0, 2.1)] + [OWN_BASELINE]
    for host, baseline in zip(others, baselines, strict=True):
        host.process.core.archive.write_values({BASELINE_KEY: baseline})
    baseline = complete_survey(simulation, first)
    assert baseline.combine_losses() == LossReport(0, 2.0, 0)
    first.process.core.archive.write_values({BASELINE_KEY: baseline})
    for host in others:
        simulation.stop_process(host)
    assert complete_survey(simulation, second).combine_losses() == baseline.combine_losses()
    second.process.core.archive.write_values({BASELINE_KEY: LossBaseline(0, 1.5, 0, is_complete=True)})
    assert complete_survey(simulation, first).combine_losses() == LossReport(0, 1.5, 0)  # A further survey.


@pytest.mark.parametrize("reports", [[], [LossReport(0, 0.1, 0), LossReport(50, 3.0, 0)], [LossReport(7, 2.0, 7)]])
def test_reports_of_a_minority_or_of_other_weights_are_ignored(reports):
    assert OWN_BASELINE.add_reports(reports).combine_losses() == OWN_BASELINE.combine_losses()


def test_lower_loss_of_a_later_epoch_does_not_count():
    baseline = OWN_BASELINE.add_reports([LossReport(0, 2.0, 0, 58)])
    assert [baseline.combine_losses(epoch).lowest_loss for epoch in (49, 50, 58)] == [math.inf, 3.0, 2.0]


@pytest.mark.parametrize("loss", [math.nan, -1.0])
def test_invalid_loss_is_not_decoded(loss):
    assert decode_message(msgspec.msgpack.encode(LossReport(0, loss, 0))) is None
