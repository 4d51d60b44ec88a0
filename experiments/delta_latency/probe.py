"""usage: probe.py NAME [args of exchange_latency]"""
import sys, pickle, statistics
from collections import Counter, defaultdict
import benchmarks.exchange_latency as B
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.exchange.channel import Channel
import loom_mesh.chain.epoch_records as R; R.FOUNDERS_PER_IDLE_BASE = 10**6
name = sys.argv.pop(1)
arr = defaultdict(dict); fetches = defaultdict(dict); M = []
q = B.get_quantile
_add = EpochExchange._add_slice
def add(self, output, item, data, sender):
    ch = self._channel
    if output in self._topology.delta_outputs and output not in self._slices:
        r = self._get_route(output); st = ch.resolver._streams.get(r.key.stream); f = st and st.fetches.get(r.key)
        p = ch.resolver.get_parent(r.key.stream)
        kind = 'own' if sender == ch.node_id else 'req' if f and sender in f.request_times else 'sched' if sender == r.tree.parents.get(ch.node_id) else 'adopt'
        arr[self._epoch, output][ch.node_id] = (ch.outbox.time(), sender, kind, p, r.tree.arrival_times.get(ch.node_id), fetches[r.key].get(ch.node_id), len(data))
    _add(self, output, item, data, sender)
EpochExchange._add_slice = add
_f = Channel.fetch_chunk
def fetch(self, route, *a, **k):
    fetches[route.key].setdefault(self.node_id, self.outbox.time()); _f(self, route, *a, **k)
Channel.fetch_chunk = fetch
from loom_mesh.overlay.chunk_server import ChunkServer
from loom_mesh.network.budget import TrafficAccount as TA
deferred = defaultdict(dict); dups = Counter()
_p = ChunkServer._push_chunks
def push(self, pushes):
    n = len(self._deferred_pushes); _p(self, pushes); ch = self._read_chunk.__self__
    for peer, key in self._deferred_pushes[n:]:
        top = ch.local.state.assignments[-1].era.exchange.topology
        stage = top.get_stage(top.get_role((key.stream - 10) // 2))
        why = 'credit' if self._transport.is_throttled(self._get_peer(peer).transport_key, TA.BLOCK_DATA) else 'maxupl' if self.sent_data_bytes - ch._window_start_bytes >= self._transport.budget.count_max_upload_bytes() else 'level' if ch._is_funded(key) else 'unfunded'
        deferred[key.index].setdefault((ch.node_id, peer, key.stream), f'{stage}{why}')
ChunkServer._push_chunks = push
_d = B.ExchangeModel.describe_epoch
def describe(self, epoch):
    s = _d(self, epoch)
    keys = sorted(k for k in arr if k[0] == epoch)
    live = [n.node_id for n in self.nodes if not n.is_crashed]
    if len(keys) == 4:
        t0 = [statistics.median([v[0] for v in arr[k].values() if v[2] == 'own'] or [0]) for k in keys]
        for k, t in zip(keys, t0):
            ts = [arr[k].get(n, (1e9,))[0] - t for n in live]
            c = Counter(v[2] for v in arr[k].values())
            s += f"\n      att {t-max(t0):5.1f} " + '/'.join(f"{min(99,q(ts,x)):.1f}" for x in (.1,.5,.8,.9,.95)) + f" {dict(c)} fetches {sum(v[5] is not None for v in arr[k].values())}"
        ts = [max(arr[k].get(n, (1e9,))[0] for k in keys) - max(t0) for n in live]
        s += "\n   ALL after last att " + '/'.join(f"{min(99,q(ts,x)):.1f}" for x in (.1,.5,.7,.8,.9)) + f' deferred {dict(Counter(deferred[epoch].values()))}'
        pickle.dump((dict(arr), [(n.is_crashed, n.is_withholding, n.uplink_bytes_per_second, self.operation_children[n.node_id]) for n in self.nodes]), open(f'{name}.pkl', 'wb'))
    return s
B.ExchangeModel.describe_epoch = describe
B.main()
