"""The states in which a node finds its store after a stop. Its key, genesis and ticket stay intact."""

import random
import shutil
from pathlib import Path

from loom_mesh.testbed.scenario import DiskState

CORRUPT_REGION_COUNT = 4  # Per file.
CORRUPT_REGION_BYTES = 512


def _get_backup_path(store_path: Path) -> Path:
    return store_path.with_suffix(".backup")


def back_up_store(store_path: Path) -> None:
    """Make the copy that the state "old" restores. The node must be paused or stopped."""
    shutil.rmtree(_get_backup_path(store_path), ignore_errors=True)
    if store_path.exists():
        shutil.copytree(store_path, _get_backup_path(store_path))


def apply_disk_state(store_path: Path, state: DiskState, generator: random.Random) -> None:
    if state in ("old", "empty", "new_identity"):
        shutil.rmtree(store_path, ignore_errors=True)
    if state == "old" and _get_backup_path(store_path).exists():
        shutil.copytree(_get_backup_path(store_path), store_path)
    if state == "corrupt":
        for path in sorted(path for path in store_path.rglob("*") if path.is_file() and path.stat().st_size):
            size = path.stat().st_size
            with path.open("r+b") as file:
                for _ in range(CORRUPT_REGION_COUNT):
                    offset = file.seek(generator.randrange(size))
                    file.write(generator.randbytes(min(CORRUPT_REGION_BYTES, size - offset)))
