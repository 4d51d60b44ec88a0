"""A successor gets its vote log although the migration is interrupted."""

import pytest

from loom_mesh.cli.keygen import create_identity
from loom_mesh.node import first_start
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.disk import DiskStore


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
