from types import SimpleNamespace

from loom_mesh.testbed.checker.promises import check_pause_and_resumption
from tests.chain.conftest import ChainBuilder

FINAL_EPOCH = 4


def test_run_that_reaches_its_target_loss_keeps_p6_only_once_its_last_task_is_final():
    scenario = SimpleNamespace(ends_at_target_loss=True, target_losses=(1.0,), duration_epochs=100, faults=())
    history = SimpleNamespace(scenario=scenario, collect_losses=lambda: {1: 0.9}, select_types=lambda *_: ())
    builder = ChainBuilder(final_epoch=FINAL_EPOCH)
    while builder.state.trained_epoch_count < FINAL_EPOCH:
        state = builder.append_block()
        chain = SimpleNamespace(states=[state], last_epoch=state.epoch, finalization_times={})
        assert bool(list(check_pause_and_resumption(history, chain))) == (state.trained_epoch_count < FINAL_EPOCH)
