import pytest

from loom_mesh.storage.memory import MemoryStore


@pytest.fixture
def restart_with_empty_disk():
    def restart_host(simulation, host, downtime_seconds=0):
        simulation.stop_process(host)
        if downtime_seconds:
            simulation.advance_time(downtime_seconds)
        host.disk.restore_backup(MemoryStore())
        simulation.monitor.record_disk_loss(host)
        simulation.start_process(host)

    return restart_host
