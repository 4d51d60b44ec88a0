"""Explains why this process cannot use a file, and what to do about it."""

import os
import sys
from collections.abc import Iterable
from pathlib import Path


def check_access(paths: Iterable[Path], mode: int = os.R_OK | os.W_OK) -> None:
    """Raise PermissionError for the first of `paths` that exists and denies `mode`. List a parent before its files."""
    for path in paths:
        if not os.access(path, mode | os.X_OK * os.path.isdir(path)) and os.path.exists(path):
            action = "read and write" if mode & os.W_OK else "read"
            raise PermissionError(f"no permission to {action} {path}: {_explain_denial(path)}")


def _explain_denial(path: Path) -> str:
    if sys.platform == "win32":
        return "clear its read-only attribute"
    if os.statvfs(path).f_flag & os.ST_RDONLY:
        return "its file system is read-only; check the disk, and mount it for writing"
    if (owner_id := path.stat().st_uid) != (user_id := os.getuid()):
        return (
            f"its owner is user {owner_id}, but this process runs as user {user_id}; "
            f"run `chown -R {user_id}` on it as root, and start loom as one user only"
        )
    return f"its mode is {path.stat().st_mode & 0o777:o}; run `chmod -R u+rwX` on it"
