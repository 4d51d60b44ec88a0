"""A damaged or unwritable kernel cache changes no result and stops no start."""

import re
import struct
from pathlib import Path

import numba
import pytest

from loom_mesh.exact.kernel_cache import compile_cached

FACTOR = 1234.5


def scale_value(value):
    return value * FACTOR


def flip_factor_bit(content):
    assert struct.pack("<d", FACTOR) in content
    return content.replace(struct.pack("<d", FACTOR), struct.pack("<d", -FACTOR))


def count_cache_hits():
    kernel = compile_cached(scale_value)
    assert kernel(2.0) == 2 * FACTOR
    return sum(kernel.stats.cache_hits.values())


@pytest.mark.parametrize("damage_content", [flip_factor_bit, lambda content: b"", lambda content: content[:-1]])
def test_damaged_numba_kernel_is_compiled_and_cached_again(tmp_path, monkeypatch, damage_content):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))
    assert [count_cache_hits(), count_cache_hits()] == [0, 1]
    (path,) = tmp_path.rglob("*.nbc")
    path.write_bytes(damage_content(path.read_bytes()))
    assert [count_cache_hits(), count_cache_hits()] == [0, 1]


def test_numba_kernel_runs_without_a_writable_cache(monkeypatch):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(Path(__file__, "cache")))
    monkeypatch.setattr(numba.config, "CACHE_LOCATOR_CLASSES", "UserProvidedCacheLocator")
    assert [count_cache_hits(), count_cache_hits()] == [0, 0]


def test_no_module_uses_the_unchecked_cache(pytestconfig):
    paths = (pytestconfig.rootpath / "src").rglob("*.py")
    assert [path.name for path in paths if re.search(r"cache=True|enable_caching", path.read_text())] == [
        "kernel_cache.py"
    ]


@pytest.mark.parametrize("is_writable", [True, False])
def test_damaged_triton_kernel_is_a_cache_miss(tmp_path, monkeypatch, is_writable):
    pytest.importorskip("triton")
    from loom_mesh.exact.cuda.kernel_cache import CheckedCacheManager

    monkeypatch.setenv("TRITON_CACHE_DIR", str(tmp_path if is_writable else Path(__file__, "cache")))
    manager = CheckedCacheManager("key")
    paths = {"kernel.cubin": manager.put(b"code", "kernel.cubin")}
    manager.put_group("kernel.json", paths)
    assert CheckedCacheManager("key").get_group("kernel.json") == paths
    Path(paths["kernel.cubin"]).write_bytes(b"codd")
    assert CheckedCacheManager("key").get_group("kernel.json") is None
