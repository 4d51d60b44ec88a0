"""Drives one trainer through the tips of a finished chain, on a scripted schedule."""

import pytest
from msgspec.structs import replace

from loom_mesh.audit.replay import TipCursor
from loom_mesh.chain.checkpoints import create_commitment
from loom_mesh.chain.records import BlockContent
from loom_mesh.chain.transition import ChainRules
from loom_mesh.learning.data.config import DataUnavailableError
from loom_mesh.learning.window import RESIDUAL_WINDOW_EPOCHS, get_offset_age
from loom_mesh.node.trainer import TaskFinished, Trainer
from loom_mesh.overlay.effects import JobQueue, Outbox, StartTimer, SubmitJob
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timing import Timing
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation

EPOCH_COUNT, DEPTH, EPOCH_SECONDS = 204, 2, 10.0


@pytest.fixture(scope="module")
def finished_core():
    mesh_settings = {"group_count": 1, "era_epochs": 1000, "pipeline_depth": DEPTH}
    config = create_small_config(mesh_settings, node_count=4, epoch_count=EPOCH_COUNT + 1, checkpoint_bytes=100)
    core = run_simulation(config).hosts[0].process.core
    cursor = TipCursor(core.archive, HashLearner(config.checkpoint_bytes))
    return core, [cursor.read_tip(epoch) for epoch in range(EPOCH_COUNT + 1)]


class Member:
    def __init__(self, finished_core, task_seconds, has_history=True):
        self.core, self.tips = finished_core
        self.now, self.task_seconds, self.learner = 0.0, task_seconds, HashLearner(100)
        self.outbox, self.results, self.timers = Outbox(lambda: self.now), {}, []
        archive = self.core.archive if has_history else Archive(self.core.archive.rules, MemoryStore())
        self.trainer = Trainer(self.outbox, self.create_local_state(0), self.learner, archive, lambda epoch: True)

    def create_local_state(self, epoch):
        timing = Timing(EPOCH_SECONDS, 0.0, 0.1, 1000.0)
        return LocalState(
            self.core.archive.rules, self.core.settings.key, self.tips[epoch].state, timing, self.core.local.progress
        )

    def finalize_epoch(self, epoch):
        self.trainer.add_tip(self.create_local_state(epoch), self.tips[epoch])
        self.trainer.start_next_task()

    def run_jobs(self):
        for effect in self.outbox.take_effects():
            if isinstance(effect, SubmitJob):
                self.now += self.task_seconds * (effect.queue is JobQueue.TRAINING)
                effect.on_done(effect.job())
            elif isinstance(effect, StartTimer):
                self.timers.append(effect)
            elif isinstance(effect, TaskFinished):
                self.results[effect.epoch] = effect

    def follow_epochs(self, epochs):
        for epoch in epochs:
            self.finalize_epoch(epoch)
            self.run_jobs()
        return self

    def list_signed_epochs(self):
        """Also check that each signed update is the one that the group attested."""
        signed = {epoch: result.update for epoch, result in self.results.items() if result.is_signable}
        for epoch, update in signed.items():
            assert create_commitment(update) == self.tips[epoch].state.recent[-1].commitments[0]
        return list(signed)


@pytest.mark.slow
def test_member_that_missed_epochs_replays_them_and_signs_only_open_ones(finished_core):
    member = Member(finished_core, task_seconds=1).follow_epochs([0, 1, 20, 21])
    assert list(member.results) == list(range(1, 24))
    assert member.list_signed_epochs() == [1, 2, 3, 21, 22, 23]


def test_restarted_member_replays_only_the_window(finished_core):
    member = Member(finished_core, task_seconds=1).follow_epochs([199])
    assert (min(member.results), member.list_signed_epochs()) == (65, [200, 201])


def test_task_that_ends_after_its_epoch_is_finalized_is_not_signed(finished_core):
    member = Member(finished_core, task_seconds=EPOCH_SECONDS)
    member.finalize_epoch(0)
    member.follow_epochs([1])
    assert (list(member.results), member.list_signed_epochs()) == ([1, 2, 3], [2, 3])


@pytest.mark.parametrize(("task_seconds", "has_history"), [(EPOCH_SECONDS, True), (1, False)])
def test_member_that_cannot_replay_earns_credit_first_and_signs_after_a_window(
    finished_core, task_seconds, has_history
):
    founder = Member(finished_core, task_seconds=1).follow_epochs(range(197))
    member = Member(finished_core, task_seconds, has_history).follow_epochs(range(20, 197))
    assert get_offset_age(65) == 0
    assert set(member.results) >= set(range(65, 199))
    for epoch, result in member.results.items():
        assert result.update.change_hash == founder.results[epoch].update.change_hash
    assert member.list_signed_epochs() == list(range(65 + RESIDUAL_WINDOW_EPOCHS - 1, 199))


@pytest.mark.parametrize("has_finished", [False, True])
def test_task_on_a_sibling_with_equal_weights_is_discarded(finished_core, has_finished):
    member = Member(finished_core, task_seconds=1).follow_epochs(range(5))
    entry, rules = member.core.archive.read_entry(5), member.core.archive.rules
    content = BlockContent(replace(entry.block, beacon_signature=bytes(48)), (), entry.manifest)
    sibling_state = ChainRules(rules.genesis, rules.scheme).apply_block(member.tips[4].state, content)
    member.trainer.add_tentative_tip(member.tips[5]._replace(state=sibling_state))
    if has_finished:
        member.run_jobs()
    assert member.trainer.is_training(5 + DEPTH) and 5 + DEPTH not in member.results
    assert member.follow_epochs([5, 6]).list_signed_epochs() == list(range(1, 7 + DEPTH))


def test_unavailable_data_is_reported_and_retried_after_its_delay(finished_core, monkeypatch):
    def fail_to_read(*arguments):
        raise DataUnavailableError("status 503", retry_after_seconds=7)

    member = Member(finished_core, task_seconds=1).follow_epochs([0])
    with monkeypatch.context() as patch:
        patch.setattr(member.learner, "compute_update", fail_to_read)
        member.follow_epochs([1, 2])
    (retry,) = [timer for timer in member.timers if timer.callback]
    assert (member.trainer.data_error, retry.delay_seconds) == ("status 503", 7)
    retry.handle_expiry()
    member.run_jobs()
    assert (member.trainer.data_error, member.list_signed_epochs()) == (None, [1, 2, 3, 4])


def test_suspension_does_not_count_as_work(finished_core):
    member = Member(finished_core, task_seconds=3600).follow_epochs([0])
    assert 0 < member.trainer.task_seconds < EPOCH_SECONDS


def test_reported_task_duration_follows_the_first_fast_task(finished_core):
    member = Member(finished_core, task_seconds=50).follow_epochs(range(5))
    assert member.trainer.recent_task_seconds == 50
    member.task_seconds = 1
    assert member.follow_epochs([5, 6]).trainer.recent_task_seconds == 1


def run_load_spike(finished_core, first_task_seconds, last_epoch):
    """The member runs nothing from epoch 5 to `last_epoch`, and has no spare time afterwards."""
    member = Member(finished_core, first_task_seconds).follow_epochs(range(5))
    member.task_seconds = 1.1 * EPOCH_SECONDS
    return member.follow_epochs([last_epoch])


def test_member_without_spare_time_continues_after_a_load_spike(finished_core):
    assert list(run_load_spike(finished_core, EPOCH_SECONDS, 25).results) == list(range(1, 28))


@pytest.mark.parametrize(("first_task_seconds", "last_epoch"), [(1.1 * EPOCH_SECONDS, 25), (EPOCH_SECONDS, 40)])
def test_member_that_never_kept_up_or_is_far_behind_waits_for_an_offset_reset(
    finished_core, first_task_seconds, last_epoch
):
    assert list(run_load_spike(finished_core, first_task_seconds, last_epoch).results) == list(range(1, 7))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="See journal/bugs/newcomer-waits-for-offset-window.md")
def test_newcomer_from_a_snapshot_runs_a_task_within_eight_epochs():
    mesh_settings = {"group_count": 1, "era_epochs": 1000, "snapshot_interval_epochs": 32}
    simulation = run_simulation(create_small_config(mesh_settings, node_count=4, epoch_count=66, checkpoint_bytes=100))
    host, monitor = simulation.admit_host(), simulation.monitor
    simulation.run_until(lambda: len(monitor.latest_state.registry) == 5)
    simulation.run_to_epoch(monitor.latest_state.epoch + 8)
    assert any(name == "task_finished" for _, index, name, _ in monitor.records.events if index == host.index)
