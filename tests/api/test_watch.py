"""`loom watch` at the end of a run."""

import pytest

from loom_mesh.chain.records import Upgrade
from loom_mesh.chain.state import ChainState
from loom_mesh.cli import watch
from loom_mesh.cli.main import create_parser, main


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


@pytest.mark.parametrize("is_observer", [False, True])
def test_watch_follows_a_member_through_an_upgrade(create_stored_chain, start_api, capsys, monkeypatch, is_observer):
    ended, successor = (create_stored_chain().append_epochs(count) for count in (3, 1))
    ended.status_fields = successor.status_fields = {"phase": "finished", "is_observer": is_observer}
    monkeypatch.setattr(ChainState, "upgrade", property(lambda state: Upgrade(9, "9.0") if state.epoch == 3 else None))
    ended_url, successor_url, fetch_status = start_api(ended), start_api(successor), watch.fetch_status
    urls = iter([ended_url] * 3)

    def fetch_next_status(url, directory):
        arguments.url = ended_url if is_observer else next(urls, successor_url)
        return fetch_status(arguments.url, directory)

    arguments = create_parser("watch").parse_args(["watch", ended_url])
    monkeypatch.setattr(watch, "fetch_status", fetch_next_status)
    monkeypatch.setattr(watch, "POLL_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(watch, "_has_final_loss", lambda status: True)
    assert watch.run_command(arguments) == 0
    assert capsys.readouterr().out.splitlines()[-1].startswith("epoch 3" if is_observer else "epoch 1")
