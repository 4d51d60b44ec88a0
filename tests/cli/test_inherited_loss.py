from loom_mesh.api.loss_baseline import BASELINE_KEY, LossBaseline, read_baseline
from loom_mesh.cli.sources import open_stored_run
from tests.cli.test_migrate import migrate_chain


def test_follower_keeps_its_lowest_loss_if_the_migrating_node_knows_none(create_stored_chain, run_loom):
    first, follower = (create_stored_chain().append_epochs(2) for _ in range(2))
    follower.archive.write_values({BASELINE_KEY: LossBaseline(0, 2.0, 0, 1)})
    assert migrate_chain(run_loom, first).exit_status == 0
    result = run_loom("migrate --device numpy", follower.directory.path, "--genesis", first.directory.genesis_path)
    assert result.exit_status == 0, result.stderr
    with open_stored_run(follower.directory) as successor:
        assert successor.rules.genesis.predecessor
        assert read_baseline(successor.archive) == LossBaseline(0, 2.0, 0, is_complete=True)
