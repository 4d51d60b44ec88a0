"""Frozen code defines what a released run means. See "Stored runs" in docs/architecture.md before you edit it."""

import hashlib
from pathlib import Path

import pytest

PACKAGE_PATH = Path(__file__).parents[2] / "src/loom_mesh/stored_runs"
EXPECTED_DIGESTS = {
    "genesis_2": "e2097d29ec4deeabcbc0204fb6e3cfe3",
    "genesis_4": "60452a4317c216e4b5ca60785204ddb6",
    "genesis_5": "c4edca6335df06a0776251d8bb9771d9",
}


def hash_sources(directory):
    sources = {path.relative_to(directory).as_posix(): path.read_text("utf-8") for path in directory.rglob("*.py")}
    return hashlib.sha256("".join(f"{name}\0{sources[name]}\0" for name in sorted(sources)).encode()).hexdigest()[:32]


@pytest.mark.parametrize("name", sorted({*EXPECTED_DIGESTS, *(path.name for path in PACKAGE_PATH.glob("genesis_*"))}))
def test_frozen_sources_are_unchanged(name):
    assert hash_sources(PACKAGE_PATH / name) == EXPECTED_DIGESTS[name]
