# Leases of another era delayed an era's first sketches

**Symptom (real, 4,000 nodes).** An era's first epochs took about 44 s instead of 23. Usually 60% of the sampled mergers merge three blocks ahead. In the first two
epochs none of 104 did, and the median merger waited 23 to 27 s for its inputs instead of 9 to 13.

**Cause.** A push of a later epoch leaves room for the pushes that earlier epochs still owe. That sum took each lease that reached the epoch *or a later one*, on
each known stream. So it included the new era's children for the old era's epochs, and the old era's leases, which outlast it, for the new ones. Those
chunks never exist. The sketches lost their funding and waited for the next window. The same old leases made nodes refuse unscheduled children.

**Fix.** Only leases of that very epoch count, on streams that the node still has. At 32 simulated nodes, the mean reserve in an era's first epoch fell from 3.7 to
0.9 kB, the usual value. `tests/exchange/test_edges.py` covers it.

**Not shown.** That this was the delay at 4,000 nodes. At 200 simulated nodes in 16 groups, an era starts without a delay both before and after the fix.
Parents that have failed since the draw also need repairs then.
