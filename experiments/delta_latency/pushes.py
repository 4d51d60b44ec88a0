"""Push only, with background traffic."""
import heapq, itertools, pickle, random, sys, math, statistics
from collections import defaultdict, Counter
from loom_mesh.chain.schedule import *
era, mergers, hosts = pickle.load(open('era.pkl','rb'))
def q(v,x): v=sorted(v); return v[min(len(v)-1,int(x*len(v)))]
def run(trees, prio=1, loss=0, spread=0, seed=0, ops=230):
    rnd=random.Random(seed); ev=[]; seq=itertools.count()
    kids=[defaultdict(list) for _ in trees]
    for k,t in zip(kids,trees):
        for c in sorted(t.parents,key=t.arrival_times.get): k[t.parents[c]].append(c)
    Q=defaultdict(list); busy=set(); arr=[{} for _ in trees]
    def at(t,*a): heapq.heappush(ev,(t,next(seq),*a))
    for n,(rate,_,_,cc,oc) in hosts.items():
        t=-10
        while (t:=t+rnd.expovariate(ops/450))<14: at(t,'q',n,2,450,oc); at(t,'q',n,0,150,1)
        at(rnd.uniform(0,3),'q',n,0,560,cc); at(rnd.uniform(6,9),'q',n,0,1120,cc)
        if rate>600: at(rnd.uniform(-8,8),'q',n,4,800,4)
    for i,t in enumerate(trees):
        o=-rnd.uniform(0,spread)*(i>0)
        for s in t.sources: at(o,'r',s,i)
    def send(t,n):
        if not Q[n]: busy.discard(n); return
        busy.add(n); _,_,b,c,i=heapq.heappop(Q[n]); t+=b/hosts[n][0]; at(t,'s',n)
        if c is not None and rnd.random()>loss: at(t+.04,'r',c,i)
    while ev:
        t,_,k,n,*a=heapq.heappop(ev)
        if k=='s': send(t,n); continue
        if k=='q':
            for _ in range(a[2]): heapq.heappush(Q[n],(a[0],next(seq),a[1],None,0))
        else:
            arr[a[0]][n]=t
            for c in kids[a[0]][n]: heapq.heappush(Q[n],(prio,next(seq),1000,c,a[0]))
        if n not in busy: send(t,n)
    al=[max(a.get(n,99) for a in arr) for n in hosts]
    return 'one '+'/'.join(f"{q([arr[0].get(n,99) for n in hosts],x):.1f}" for x in (.1,.5,.9))+' all '+'/'.join(f"{q(al,x):.1f}" for x in (.1,.5,.7,.8,.9))
def report(name,s):
    trees=[s.get_output_tree(x) for x in era.exchange.topology.delta_outputs]
    def depth(t,n): return 0 if n not in t.parents else 1+depth(t,t.parents[n])
    print(name,'depth',round(statistics.fmean(depth(t,n) for t in trees for n in hosts),2),'orphans',sum(len(hosts)-len(t.parents)-len(t.sources) for t in trees),run(trees,1,spread=2),flush=True)
if __name__=='__main__':
    report('base',TrafficSchedule(era,mergers))
    s=TrafficSchedule(era,mergers); s._delta_durations=s._durations; report('no source factor',s)
    s=TrafficSchedule(era,mergers); s._delta_durations={n:1/get_weight(l) for n,l in s._links.items()}; report('true durations',s)
    s=TrafficSchedule(era,mergers); s._delta_durations={n:1/get_weight(l) for n,l in s._links.items()}; s._map_max_children=lambda st,nodes:dict.fromkeys(nodes,99); report('unlimited',s)
    s=TrafficSchedule(era,mergers); s._delta_durations={n:1955/hosts[n][0] for n,l in s._links.items()}; s._map_max_children=lambda st,nodes:dict.fromkeys(nodes,99); report('exact rates',s)
    print(Counter(s._source_factors), len(s._slow_nodes))
