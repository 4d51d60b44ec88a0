"""Imports of the packages of optional extras."""

import importlib
from types import ModuleType

from loom_mesh.learning.data.config import DataError


def import_data_dependency(module_name: str, extra: str = "data") -> ModuleType:
    try:
        return importlib.import_module(module_name)
    except ImportError as error:
        raise DataError(
            f"cannot import {module_name} ({error}); it is part of 'loom-mesh[{extra}]', so repeat the command that "
            f"installed this release with [{extra}] after the wheel's file name"
        ) from error
