import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from loom_mesh.network.interface import Contact
from loom_mesh.node import addresses
from loom_mesh.node.addresses import select_advertised_address, select_listen_address
from loom_mesh.node.options import NodeOptions

PUBLIC, PRIVATE, LOOPBACK = ("203.0.113.5", 7400), ("192.168.1.2", 9000), ("::1", 7400)


@pytest.mark.parametrize(
    ("fields", "genesis_address", "expected_listen", "expected_advertised"),
    [
        ({}, PUBLIC, ("", 7400), PUBLIC),
        ({}, LOOPBACK, LOOPBACK, LOOPBACK),
        ({}, None, ("", 0), None),
        ({"outbound_only": True}, PUBLIC, ("", 0), None),
        ({"listen_address": PRIVATE}, PUBLIC, PRIVATE, PUBLIC),
        ({"listen_address": PRIVATE}, None, PRIVATE, PRIVATE),
        ({"advertised_address": PUBLIC}, PRIVATE, ("", 7400), PUBLIC),
    ],
)
def test_address_defaults(fields, genesis_address, expected_listen, expected_advertised):
    options = NodeOptions(Path(), **fields)
    assert select_listen_address(options, genesis_address) == expected_listen
    assert select_advertised_address(options, genesis_address, expected_listen) == expected_advertised


@pytest.mark.parametrize(
    "fields",
    [
        {"advertised_address": ("0.0.0.0", 7400)},
        {"advertised_address": ("203.0.113.5", 0)},
        {"outbound_only": True, "advertised_address": PUBLIC},
        {"cpu_share": 0},
        {"uplink_bits_per_second": float("nan")},
        {"thread_count": 0},
    ],
)
def test_invalid_option_is_named(fields):
    with pytest.raises(ValueError, match=next(iter(fields))):
        select_advertised_address(NodeOptions(Path(), **fields), None, PRIVATE)


def test_host_names_are_resolved_again_and_a_failure_keeps_the_latest_address(monkeypatch):
    results, hints = [PUBLIC, None, PRIVATE], []

    def resolve_address(address):
        if (result := results.pop(0)) is None:
            raise OSError(f"cannot resolve {address=}")
        return result

    monkeypatch.setattr(addresses, "resolve_address", resolve_address)
    monkeypatch.setattr(addresses, "RESOLVE_INTERVAL_SECONDS", 0)
    options = NodeOptions(Path(), bootstrap_peers=(Contact(b"key", ("peer.invalid", 7400)),))
    endpoint = SimpleNamespace(address_book=SimpleNamespace(set_hints=hints.extend))
    with pytest.raises(IndexError):
        asyncio.run(addresses.follow_host_names(options, endpoint))
    assert [address for _, address in hints] == [PUBLIC, PUBLIC, PRIVATE]
