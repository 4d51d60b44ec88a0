"""`loom watch` at the end of a run."""

from loom_mesh.cli.main import main


def test_watch_reports_the_loss_of_the_final_weights(create_stored_chain, start_api, capsys):
    chain = create_stored_chain().append_epochs(3)
    chain.status_fields = {"phase": "finished"}
    assert main(["watch", start_api(chain)]) == 0
    loss = chain.learner.compute_validation_loss(chain.learner.get_weights(chain.tip.checkpoint))
    assert f"loss {loss:.3f} at epoch 3" in capsys.readouterr().out.splitlines()[-1]


def test_watch_ends_if_the_final_loss_cannot_be_evaluated(create_stored_chain, start_api, capsys, monkeypatch):
    def raise_data_error(*arguments):
        raise OSError("the mirror is down")

    chain = create_stored_chain().append_epochs(3)
    chain.status_fields = {"phase": "finished"}
    monkeypatch.setattr(chain.learner, "compute_validation_loss", raise_data_error)
    assert main(["watch", start_api(chain)]) == 0
    assert "final weights is unknown: the mirror is down" in capsys.readouterr().err
