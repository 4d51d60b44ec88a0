"""A successor gets its vote log although the migration is interrupted."""

import msgspec
import pytest

from loom_mesh.cli.keygen import create_identity
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.node import first_start
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.disk import DiskStore
from loom_mesh.storage.interface import VOTE_LOG_KEY


@pytest.mark.parametrize("interrupted_function", ["create_initial_log", "_write_origin"])
def test_repeated_transfer_gives_the_successor_a_log(tmp_path, monkeypatch, interrupted_function):
    create_identity(directory := DataDirectory(tmp_path / "node"), "ada")
    function = getattr(first_start, interrupted_function)
    with DiskStore(directory.path / "store-successor") as store:

        def interrupt_successor_write(*arguments):
            if store in arguments or store.directory in arguments:
                raise KeyboardInterrupt
            function(*arguments)

        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(first_start, interrupted_function, interrupt_successor_write)
            first_start.transfer_vote_log(directory, store, bytes(32))
        assert first_start.transfer_vote_log(directory, store, bytes(32))


@pytest.mark.parametrize("other_epochs", [(), (9,), (None,), (9, None)])
def test_renamed_store_is_a_copy_once_another_has_been_used_in_its_place(tmp_path, other_epochs):
    create_identity(directory := DataDirectory(tmp_path / "node"), "ada")

    def run_node(vote_epoch):
        """Return the log that the node starts with."""
        with directory.open_store() as store, first_start.use_vote_log(directory, store):
            log = msgspec.msgpack.decode(store.read_record(VOTE_LOG_KEY), type=VoteLog | None)
            if vote_epoch:
                store.write_batch({VOTE_LOG_KEY: msgspec.msgpack.encode(VoteLog(vote_epoch))})
        return log

    run_node(5)
    original_path = directory.store_path.rename(tmp_path / "original")
    for index, epoch in enumerate(other_epochs):
        run_node(epoch)
        directory.store_path.rename(tmp_path / f"other{index}")
    original_path.rename(directory.store_path)
    assert run_node(None) == (None if other_epochs else VoteLog(5))
