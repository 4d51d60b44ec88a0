"""A node's events as JSON lines, in at most two files of bounded size."""

import contextlib
import logging
import os
import time
from collections.abc import Mapping
from pathlib import Path

import msgspec

logger = logging.getLogger(__name__)

MAX_FILE_BYTES = 16 << 20


class EventLog:
    """Each event is one unbuffered write. The log is diagnostic: a full disk loses events but never stops the node."""

    def __init__(self, path: Path, max_file_bytes: int = MAX_FILE_BYTES) -> None:
        self._path = path
        self._max_file_bytes = max_file_bytes
        self._encoder = msgspec.json.Encoder(enc_hook=str)
        self._is_failing = False
        self._file = path.open("a+b", buffering=0)
        # Power loss can leave half a line.
        tail_start = self._file.seek(max(0, self._file.seek(0, os.SEEK_END) - 65_536))
        self._size = self._file.truncate(tail_start + self._file.read().rfind(b"\n") + 1)

    def record_event(self, name: str, fields: Mapping[str, object]) -> None:
        values = {key: value.hex() if isinstance(value, bytes) else value for key, value in fields.items()}
        line = self._encoder.encode({"event": name, "time": time.time(), **values}) + b"\n"
        try:
            if self._size + len(line) > self._max_file_bytes:
                self._rotate_file()
            if self._file.write(line) < len(line):
                self._file.truncate(self._size)
                raise OSError("the disk is full")
        except OSError as error:
            if not self._is_failing:
                logger.warning("cannot write to the event log %s: %s", self._path, error)
            self._is_failing = True
        else:
            self._size += len(line)
            self._is_failing = False

    def close(self) -> None:
        self._file.close()

    def _rotate_file(self) -> None:
        self._file.close()
        with contextlib.suppress(OSError):  # Windows refuses while a reader has the file open.
            self._path.replace(self._path.with_name(f"{self._path.name}.1"))
        self._size = self._max_file_bytes  # If the next line fails, the next event tries again.
        self._file = self._path.open("a+b", buffering=0)
        self._size = self._file.seek(0, os.SEEK_END)
