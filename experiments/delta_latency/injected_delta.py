"""Delta only: the last merges' results are injected. usage: only.py NAME [args]"""
import functools, os, sys
import benchmarks.exchange_latency as B
from loom_mesh.chain.parts import build_result
from loom_mesh.chain.schedule import TrafficSchedule
from loom_mesh.exchange.channel import Channel
from loom_mesh.network.interface import Priority
import loom_mesh.chain.epoch_records as R
B.OPERATION_BYTES_PER_SECOND = int(os.environ.get('OPS', 230))
R.FOUNDERS_PER_IDLE_BASE = 10**6
LATE = float(os.environ.get('LATE', .2))
Channel.must_merge = lambda *a: False
TrafficSchedule.list_relayed_outputs = lambda *a: []
def start_task(self): self._task_seconds = 15
B.ModelledNode.start_task = start_task
_fin = B.ExchangeModel._finalize_block
def fin(self, epoch, manifest):
    _fin(self, epoch, manifest)
    a = self.states[-1].assignments[0]; top = a.era.exchange.topology
    if not a.has_task: return
    sched = B.create_schedule(a.era, a.mergers) if hasattr(B, 'create_schedule') else __import__('loom_mesh.chain.schedule', fromlist=['x']).create_schedule(a.era, a.mergers)
    for out in top.delta_outputs:
        role = top.get_role(out); t = 2 * self._phase_seconds - 8 + self.random.uniform(0, 2)
        res = build_result([bytes([epoch, role]).ljust(a.era.exchange.slice_bytes[2])], 2**64 - 1, bytes(16 * B.COMMITMENT_BYTES), bytes(16))
        for n in [n for n in sched._order_mergers(sched.get_group(role)) if not self.nodes[n].is_crashed][:42]:
            node = self.nodes[n]
            node.call_later(t + (self.random.uniform(3, 10) if self.random.random() < LATE else self.random.uniform(0, 1)), functools.partial(lambda node, role, res: node.exchange.epochs[epoch + 1]._submit_result(role, res), node, role, res))
    for node in self.nodes:
        if node.uplink_bytes_per_second > 600:
            node.call_later(self.random.uniform(0, self.epoch_seconds), functools.partial(lambda node: [node.queue_bytes(800, Priority.PREFETCH) for _ in range(3)], node))
B.ExchangeModel._finalize_block = fin
if os.environ.get('PATCH'): exec(open(os.environ['PATCH']).read())
exec(open('probe.py').read())
