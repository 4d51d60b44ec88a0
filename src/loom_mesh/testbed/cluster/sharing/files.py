"""Checkpoints and residuals as files that the processes of one machine map instead of copying."""

import contextlib
import mmap
import os
import pickle
import shutil
import tempfile
from pathlib import Path
from typing import Generic, TypeVar, cast

import msgspec

ALIGNMENT_BYTES = 64
LENGTH_BYTES = 8

Value = TypeVar("Value")


class ArrayFiles(Generic[Value]):
    """Only the processes of this machine write these files, so no pickle comes from the network."""

    def __init__(self, directory: Path, max_file_count: int) -> None:
        self._directory, self._max_file_count = directory, max_file_count
        shutil.rmtree(directory, ignore_errors=True)  # A power loss may have left incomplete files.
        directory.mkdir(mode=0o700, parents=True)

    def __contains__(self, digest: bytes) -> bool:
        """A file that is found counts as recently used."""
        with contextlib.suppress(FileNotFoundError):
            os.utime(self._directory / digest.hex())
            return True
        return False

    def write_value(self, digest: bytes, value: Value) -> None:
        buffers: list[pickle.PickleBuffer] = []
        pickled, spans = pickle.dumps(value, protocol=5, buffer_callback=buffers.append), []
        with tempfile.NamedTemporaryFile(dir=self._directory, delete=False) as file:
            for buffer in buffers:
                file.write(bytes(-file.tell() % ALIGNMENT_BYTES))
                spans.append((file.tell(), file.write(buffer.raw())))
            index = msgspec.msgpack.encode((pickled, spans))
            file.write(index + len(index).to_bytes(LENGTH_BYTES))
        Path(file.name).replace(self._directory / digest.hex())

    def map_value(self, digest: bytes) -> Value:
        """The mapping is copy-on-write, because Numba would compile every kernel again for read-only arrays."""
        with (self._directory / digest.hex()).open("rb") as file:
            view = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))
        index = view[-LENGTH_BYTES - int.from_bytes(view[-LENGTH_BYTES:]) : -LENGTH_BYTES]
        pickled, spans = msgspec.msgpack.decode(index)
        return cast(Value, pickle.loads(pickled, buffers=[view[start : start + size] for start, size in spans]))

    def delete_unused_files(self) -> None:
        if len(paths := list(self._directory.iterdir())) > self._max_file_count:
            with contextlib.suppress(FileNotFoundError):  # A temporary file was renamed.
                for path in sorted(paths, key=os.path.getmtime)[: -self._max_file_count]:
                    path.unlink()
