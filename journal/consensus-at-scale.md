# Consensus among 4,000 nodes on 15 kbit/s

[A later change](push-tree-and-dense-ranges.md) replaced the flood and the tree shapes measured here.

**Problem.** A certificate is 650 B at 4,000 nodes, a third of a second per copy. Flooding it takes 7 to 9 s, and an
epoch needs a proposal, two aggregations and two floods. In the first simulation the delta was complete before the
previous block was final: consensus, not payload, set the pace.

Simulated, 4,000 nodes, 10% withholding, 30% churn an hour, 7 or 8 epochs, so each median is rough.

| Version | Median epoch | Mean bytes per window |
|---|---|---|
| First version (one seed) | 31.9 s | 64 kB |
| Next leader proposes on the locked block; lower ranges gather 4% a level more than their share; shorter debounce; 10% less payload (one seed, measured together) | 24.8 s, and one of 73 s | 64 kB |
| The same with 600 B datagrams | 25.8 s | 63 kB |
| The same with 700 B datagrams and a 12 kB payload | 22.6 s | 54 kB |
| Default payload; only 64 members of a group attest (three seeds) | 24.0, 25.1, 27.0 s | 57 to 59 kB |

Capping the attesters did not shorten the median. It removed the 73 s epoch on that seed and 5 kB per window. A group
of 1,000 had needed only 211 signatures, so the fastest fifth set the pace and the rest arrived late; 64 attesters need
about half.

**Considered, not built.** Chained HotStuff halves the certificates per epoch, but finalizes one epoch later, and P4
leaves no room for that. Threshold signatures would remove the bitmap, but need a key generation among 4,000 churning
nodes. Merging overlapping aggregates by random gossip needs a count per signer, several kB; fixed ranges as in Handel
keep aggregates disjoint.

**No collector fixes a merge's inputs.** The starting design has one. An attested input reaches every member and an
unattested one reaches none, so members agree without that round. If they do split, the slice is left out.

**A wrong guess.** I first let nodes vote for any block of attested slices. A hostile leader then wasted its epoch with
an empty block. In views 0 and 1, nodes now refuse a block with fewer slices than they hold: merged updates went from
97.9% to 100% under the mixed attack at 64 nodes, at an unchanged epoch time.
