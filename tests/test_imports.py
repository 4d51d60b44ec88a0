"""Enforces the import rules of docs/architecture.md."""

import ast
import graphlib
import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
TOP_LEVEL_NAMES = {"__version__", "PROTOCOL_VERSION", "errors"}
IO_MODULES = {"asyncio", "os", "socket", "sqlite3", "subprocess", "time"}


def list_imported_names(path):
    names = set()
    for node in ast.walk(ast.parse(path.read_bytes())):
        if isinstance(node, ast.Import):
            names |= {alias.name for alias in node.names}
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import"
            names |= {node.module, *(f"{node.module}.{alias.name}" for alias in node.names)}
    return names


def get_package(module):
    return module.split(".")[1]


@pytest.fixture(scope="module")
def imports():
    paths = (ROOT / "src").glob("loom_mesh/*/**/*.py")
    return {".".join(path.relative_to(ROOT / "src").with_suffix("").parts): list_imported_names(path) for path in paths}


def test_packages_import_only_from_lower_rows_of_the_table(imports):
    section = (ROOT / "docs/architecture.md").read_text(encoding="utf-8").split("## Packages")[1].split("## ")[0]
    cells = re.findall(r"^\| (`.*?) \|", section, re.MULTILINE)
    rows = {package: index for index, cell in enumerate(cells) for package in re.findall(r"\w+", cell)}
    assert set(rows) == set(map(get_package, imports))
    violations = [
        (module, name)
        for module, names in imports.items()
        for name in names
        if name.startswith("loom_mesh.") and get_package(name) not in (get_package(module), *TOP_LEVEL_NAMES)
        if rows[get_package(name)] <= rows[get_package(module)]
    ]
    assert violations == []


def test_modules_have_no_import_cycle(imports):
    assert set(graphlib.TopologicalSorter(imports).static_order()) >= set(imports)  # A cycle raises CycleError.


@pytest.mark.parametrize("package", ["chain", "consensus", "exchange", "membership", "overlay", "sync"])
def test_protocol_package_imports_no_io_module(imports, package):
    assert [module for module, names in imports.items() if get_package(module) == package and names & IO_MODULES] == []


def test_frozen_code_imports_no_live_rule(imports):
    allowed = re.compile(
        r"loom_mesh\.(crypto|errors|exact|filesystem|storage\.(interface|memory)|stored_runs)(\.|$)|(?!loom_mesh\b)"
    )
    frozen = {module: names for module, names in imports.items() if module.startswith("loom_mesh.stored_runs.genesis_")}
    assert frozen
    assert [(module, name) for module, names in frozen.items() for name in names if not allowed.match(name)] == []


def test_shared_modules_of_the_readers_import_no_live_rule(imports):
    """They may also open data and weights, and name the settings of an export."""
    rules = re.compile(
        r"loom_mesh\.(chain|storage\.(archive|layout)|learning\.(?!data\b|exported_weights\b|model_config\b)"
        r"|learning\.data\.(mixture|position|sampling|synthetic))"
    )
    shared = {
        module: names for module, names in imports.items() if re.fullmatch(r"loom_mesh\.stored_runs\.\w+", module)
    }
    assert shared
    assert [(module, name) for module, names in shared.items() for name in names if rules.match(name)] == []
