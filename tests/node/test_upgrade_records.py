from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import create_plan
from loom_mesh.network.record_transfer import CHUNK_BYTES, MAGIC
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.upgrade_records import RecordKind, UpgradeRecords, UpgradeRecordServer

CAP_BYTES, EPOCH_SECONDS = 80_000, 10
RUN_ID, CLIENT_ADDRESS = bytes(range(32)), ("127.0.0.1", 28001)


@pytest.mark.parametrize("spare_bytes", [0, CAP_BYTES])
def test_server_spends_only_spare_bytes_and_a_share_of_the_cap(tmp_path, spare_bytes):
    UpgradeRecords(directory := DataDirectory(tmp_path), RUN_ID).write_record(RecordKind.END, bytes(CAP_BYTES))
    clock, replies = SimpleNamespace(now=0), []
    local = SimpleNamespace(
        state=SimpleNamespace(is_finished=False),
        timing=SimpleNamespace(epoch_seconds=EPOCH_SECONDS),
        plan=replace(create_plan(RunConfig(), 4), traffic_cap_bytes=CAP_BYTES),
    )
    core = SimpleNamespace(local=local, outbox=SimpleNamespace(time=lambda: clock.now))
    budget = SimpleNamespace(is_extended=lambda: False, count_spare_bytes=lambda: spare_bytes)
    endpoint = SimpleNamespace(budget=budget, sent_bytes=0, received_bytes=0)
    udp_socket = SimpleNamespace(send_datagram=lambda data, _: replies.append(data))
    server, prefix = UpgradeRecordServer(directory, core, endpoint, udp_socket), MAGIC + RUN_ID[:8]
    server.handle_request(prefix + b"s" + bytes(16), CLIENT_ADDRESS)
    assert replies == []
    server.handle_request(prefix + b"e" + bytes(16), CLIENT_ADDRESS)
    for window_count in (1, 2):
        for _ in range(100):
            server.handle_request(replies[0][:-8] + bytes(8), CLIENT_ADDRESS)
        window_bytes = (endpoint.sent_bytes + endpoint.received_bytes) / window_count
        assert window_bytes == pytest.approx(spare_bytes / 8, abs=2 * CHUNK_BYTES * bool(spare_bytes))
        clock.now += EPOCH_SECONDS + 1
