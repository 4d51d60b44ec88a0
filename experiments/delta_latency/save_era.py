import argparse, time, pickle, statistics
from collections import Counter
from benchmarks.epoch_time import create_config, get_quantile as q
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.chain.schedule import *
from loom_mesh.chain.broadcast_trees import *
o=argparse.Namespace(scenario='scenarios/benchmark-4000.toml',seed=1,set=[],node_count=None)
mesh=Mesh(create_config(o),0); st=mesh.rules.create_initial_state(); a=st.assignments[-1]; era=a.era
print(mesh.genesis.plan, era.exchange, era.exchange.part_bytes, era.threshold, a.task_seconds, era.exchange.mean_transfer_bytes, [era.exchange.count_max_uploads(i) for i in range(3)])
hosts={st.find_node_id(h.settings.key.transport_key):h for h in mesh.hosts}
s=create_schedule(era,a.mergers); t0=time.time()
trees=[s.get_output_tree(x) for x in era.exchange.topology.delta_outputs]; print(time.time()-t0)
print(Counter(get_reachability(l) for l in era.links), sorted(Counter(get_weight(l) for l in era.links).items()))
print(Counter(h.adversary.behaviors for h in hosts.values() if h.adversary), mesh.hosts[5].link)
for t in trees:
    def depth(n): return 0 if n not in t.parents else 1+depth(t.parents[n])
    print(len(t.sources),len(t.parents),[round(q(list(t.arrival_times.values()),x),1) for x in (.1,.5,.8,.9,1)],sorted(Counter(map(depth,t.arrival_times)).items()), sorted(Counter(t.child_counts.values()).items()))
print(sorted(Counter(sum(t.child_counts[n] for t in trees) for n in hosts).items()))
print(sorted(Counter(sum(t.child_counts[n]>0 for t in trees) for n in hosts).items()))
print(Counter((get_reachability(s._links[p]),get_reachability(s._links[c])) for t in trees for c,p in t.parents.items()))
print(sorted(Counter(s._map_max_children(2,s._nodes).values()).items()))
bt=create_broadcast_trees(st,mesh.genesis.plan.uplink_bytes_per_second)
ch=[[bt.count_children(n,x) for n in st.registry] for x in Stream]
for c in ch: print(sorted(Counter(c).items()))
print(sorted(Counter(s._delta_durations[n].__round__(1) for n in hosts).items()))
pickle.dump((era,a.mergers,{n:(h.link.uplink_bytes_per_second,h.link.loss_rate,bool(h.adversary and 'withhold' in h.adversary.behaviors),ch[0][n],ch[1][n]) for n,h in hosts.items()}),open('era.pkl','wb'))
