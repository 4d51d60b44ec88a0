"""Creating an output directory atomically."""

import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def create_output_directory(output_directory: Path) -> Iterator[Path]:
    """Yield a staging directory that becomes `output_directory` on success and is removed on failure."""
    if output_directory.exists() and (not output_directory.is_dir() or any(output_directory.iterdir())):
        raise FileExistsError(f"output_directory={str(output_directory)!r} exists and is not an empty directory")
    output_directory = output_directory.resolve()
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    # An existing directory may be a mount point or the working directory, so it is filled instead of replaced.
    parent_directory = output_directory if output_directory.exists() else output_directory.parent
    with tempfile.TemporaryDirectory(prefix=".partial-", dir=parent_directory) as temporary_directory:
        staging_directory = Path(temporary_directory, "output")
        staging_directory.mkdir()
        yield staging_directory
        if parent_directory == output_directory:
            for path in list(staging_directory.iterdir()):
                path.rename(output_directory / path.name)
        else:
            staging_directory.rename(output_directory)
