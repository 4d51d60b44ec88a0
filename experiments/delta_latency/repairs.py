import sys
from pushes import era,mergers,hosts,q
import heapq,itertools,random,statistics as st,functools
from collections import defaultdict,Counter
from loom_mesh.chain.schedule import *
import numpy as np, loom_mesh.chain.tree_builder as TB
@functools.cache
def mk(src=0,fd=.5,pub=0,power=1):
    TB.FORWARDING_DELAY=fd; s=TrafficSchedule(era,mergers)
    if not src: s._delta_durations=s._durations
    if pub: s._delta_durations={n:(pub if s._is_public(n) else 1)/get_weight(l) for n,l in s._links.items()}
    old=s._order_receivers
    def order(nodes):
        if len(nodes)<200: return old(nodes)
        w=np.array([get_weight(s._links[n]) for n in nodes]); return [nodes[i] for i in np.lexsort((np.arange(1,len(nodes)+1)/w**power,w<.6))]
    s._order_receivers=order
    trees=[s.get_output_tree(x) for x in era.exchange.topology.delta_outputs]
    kids=[defaultdict(list) for _ in trees]; nb=defaultdict(set); sizes=[]
    for k,t in zip(kids,trees):
        for c in sorted(t.parents,key=t.arrival_times.get): k[t.parents[c]].append(c); nb[c].add(t.parents[c]); nb[t.parents[c]].add(c)
        z=dict.fromkeys(t.arrival_times,1)
        for c,p in reversed(t.parents.items()): z[p]+=z[c]
        sizes.append(z)
    return trees,kids,nb,sizes
def run(seed,tree={},loss=.01,dead=.01,late=.2,G=5.9,nq=3,notice=1e9,ring=0,srcwait=2.6,standby=1e9,ops=200,prio=1,spread=2,bysize=0,nopar=0,direct=0,ctl=0,first=0):
    trees,kids,nb,sizes=mk(**tree); rnd=random.Random(seed); ev=[]; seq=itertools.count(); now=0
    Q=defaultdict(list); busy=set(); arr=[{} for _ in trees]; B=Counter(); parked=defaultdict(list); req={}; cancelled=set(); timer={}
    D={n for n in hosts if rnd.random()<dead}; offs=[0]+[-rnd.uniform(0,spread) for _ in range(3)]; rnd.shuffle(offs)
    signers=[set() for _ in trees]; rk=defaultdict(list); parent=[dict(t.parents) for t in trees]
    def at(t,f,*a): heapq.heappush(ev,(t,next(seq),f,a))
    def put(n,p,b,f=None,*a,tag=None):
        if n in D: return
        heapq.heappush(Q[n],(p,next(seq),b,f,a,tag))
        if n not in busy: nxt(n)
    def nxt(n):
        while Q[n] and Q[n][0][5] in cancelled: heapq.heappop(Q[n])
        if not Q[n]: busy.discard(n); return
        busy.add(n); _,_,b,f,a,_=heapq.heappop(Q[n]); t=now+b/hosts[n][0]; at(t,nxt,n)
        if f:
            B[b]+=b
            if rnd.random()>loss: at(t+.04,f,*a)
    def bg(n,p,b,c):
        for _ in range(c): put(n,p,b)
    def chunk(n,c,i,p=prio): put(n,p,1000,recv,c,i,n,tag=(n,c,i))
    def recv(n,i,s):
        if n in arr[i] or n in D: return
        arr[i][n]=now; p=parent[i].get(n)
        if s!=n and p is not None and p!=s: put(n,0,55,cancelled.add,(p,n,i))
        if (n,i) in req and req[n,i]!=s: put(n,0,55,cancelled.add,(req[n,i],n,i))
        ks=[c for c in rk[n,i] if c not in signers[i] and c!=s]+kids[i][n]
        for c in ks: chunk(n,c,i,prio+(.5 if bysize and sizes[i][c]<bysize else 0))
        for c in ks:
            if sizes[i][c]>=notice: put(n,prio,55,offer,c,i,n)
        for c in parked.pop((n,i),[])[-3:]: put(n,1,55,offer,c,i,n)
        got=sorted(a[n]-t.arrival_times[n]*.52 for a,t in zip(arr,trees) if n in a)
        for j,t in enumerate(trees):
            if n not in arr[j]:
                d=((st.median_high if ctl==0 else st.median_low if ctl==1 else st.fmean)(got) if len(got)>1-first else now)+t.arrival_times[n]*.52+G
                if d<timer.get((n,j),1e9): timer[n,j]=d; at(max(now,d),repair,n,j,0,d)
    def repair(n,i,k,d=None):
        if n in arr[i] or (d and timer[n,i]!=d) or k>3: return
        t=trees[i]
        if (n,i) not in req:
            hs=rnd.sample(list(t.sources),6) if n not in t.parents else [t.parents[n]]*(not nopar)+sorted(nb[n]-{t.parents[n]}-set(kids[i][n]),key=t.arrival_times.get)+rnd.sample(range(4000),6)
            for j,h in enumerate(hs[k*nq:][:nq]):
                if direct and not k and j==1: put(n,0,55,sendq,h,n,i)
                else: put(n,0,55,query,h,n,i)
        else: del req[n,i]
        at(now+2.6*2**k,repair,n,i,k+1)
    def sendq(h,n,i):
        if h in arr[i] and h not in D and len(Q[h])<3: req[n,i]=h; chunk(h,n,i,1)
        else: put(h,0,55); query(h,n,i)
    def query(h,n,i):
        if h in arr[i]: put(h,1,55,offer,n,i,h)
        else: parked[h,i].append(n)
    def offer(n,i,h):
        if n not in arr[i] and (n,i) not in req: req[n,i]=h; put(n,0,55,chunk,h,n,i,1)
    for n,(rate,_,_,cc,oc) in hosts.items():
        t=-8
        while (t:=t+rnd.expovariate(ops/450))<12: at(t,bg,n,2,450,oc); at(t,bg,n,0,150,1)
        at(rnd.uniform(-1,2),bg,n,0,560,cc); at(rnd.uniform(4,7),bg,n,0,900,cc)
        if rate>600: at(rnd.uniform(-8,8),bg,n,4,800,4)
    for i,t in enumerate(trees):
        for s in t.sources:
            o=offs[i]+rnd.uniform(-.4,.4)
            if rnd.random()<late: at(offs[i]+rnd.uniform(2,9),recv,s,i,s); at(o+srcwait,repair,s,i,0)
            else:
                at(o,recv,s,i,s)
                if rnd.random()<.85: signers[i].add(s)
            if ring: p=parent[i][s]=rnd.choice(t.sources); rk[p,i].append(s)
        es=list(t.parents.items())
        for j,(c,p) in enumerate(es):
            if sizes[i][c]>=standby: parked[next(b for _,b in es[j:] if b!=p),i].append(c); B[55]+=55
    while ev and now<25:
        now,_,f,a=heapq.heappop(ev); f(*a)
    al=[max(a.get(n,99) for a in arr) for n in hosts if n not in D]
    return [q(al,x) for x in (.5,.7,.8,.9)]+[B[1000]/4000,B[55]/4000]
def go(**k):
    r=np.mean([run(s,**k) for s in range(4)],axis=0); print(k,'/'.join(f'{x:.1f}' for x in r[:4]),r[4:].round(),flush=True)
if __name__=='__main__':
    for v in eval(sys.argv[1]): go(**v)
