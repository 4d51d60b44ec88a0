"""Selects the conversion of a genesis version."""

from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.migration.genesis_2 import Genesis2Source
from loom_mesh.migration.genesis_4 import Genesis4Source
from loom_mesh.migration.genesis_5 import Genesis5Source
from loom_mesh.migration.interface import InheritanceSource
from loom_mesh.migration.live import LiveSource
from loom_mesh.stored_runs.genesis_2.reader import Genesis2Reader
from loom_mesh.stored_runs.genesis_4.reader import Genesis4Reader
from loom_mesh.stored_runs.genesis_5.reader import Genesis5Reader
from loom_mesh.stored_runs.interface import RunReader


def create_inheritance_source(reader: RunReader) -> InheritanceSource:
    """The source of `reader` must be a store."""
    match reader:
        case Genesis2Reader():
            return Genesis2Source(reader)
        case Genesis4Reader():
            return Genesis4Source(reader)
        case Genesis5Reader():
            return Genesis5Source(reader)
        case LiveReader():
            return LiveSource(reader)
    raise TypeError(f"no successor can continue genesis version {reader.header.version}")
