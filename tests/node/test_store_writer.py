from types import SimpleNamespace

from loom_mesh.node.store_writer import StoreWriter
from loom_mesh.testbed.simulator.host import VirtualDisk


def test_callbacks_follow_their_writes_in_order_through_a_full_disk():
    disk, pending, errors, observed = VirtualDisk(), [], [], []
    jobs = SimpleNamespace(submit_job=lambda queue, job, on_done: pending.append(lambda: on_done(job())))
    clock = SimpleNamespace(call_later=lambda delay, callback: pending.append(callback))
    writer = StoreWriter(SimpleNamespace(store=disk, jobs=jobs, clock=clock), errors.append)
    disk.is_full = True
    for value in (1, 2, 3):
        writer.write_values({"key": value}, on_synced=lambda: observed.append(disk.read_record("key")))
    writer.call_when_synced(lambda: observed.append("last"))
    for _ in range(4):
        pending.pop(0)()
    assert (len(errors), observed) == (2, [])
    disk.is_full = False
    while pending:
        pending.pop(0)()
    assert observed == [b"\x01", b"\x03", b"\x03", "last"]
