# Each node reserves its own way to the default block

**S**: simulated, one run per cell. **R**: real processes. **C**: calculated. The cap is 81.4 kB. This continues [the fewer retries](sending-within-the-cap.md).

## Problem

A whole job of 4,000 nodes has about 1,050 epochs, and some end in the default block. After one failed view, the fullest windows already held 74 kB (R). Every node kept the same reserve, clipped to 29 kB, of which parts left 16.

The meshes below merge in two rounds, except that of 300. *Padded* ones have the proposals, templates and certificates of 4,000 nodes: 1,600, 850 and 560 bytes. All builds of a mesh fork from one healthy state.
In the fault, three views fail after their votes. Among 1,000 nodes, the first leader happened to be silent. There, the old code needed 101 s and had 397 overruns of up to 198 kB (S).

## Decision

From 128 nodes on, `chain/view_reserve.py` sums what the node's own roles need from the open view to the commit of the default block. Parts, operations and relayed copies leave that sum, and a lock releases it.
In return, no vote is refused. That replaced three rules for when a full node accepts votes again.

| Among 4,000 founders, kB (C) | Nodes | Reserve | With the bytes of a healthy window that no other node can carry |
|---|---|---|---|
| No role, behind NAT; public | 2,143; 928 | 15; 20 | 31; 39 |
| Root of the broadcast | 3 | 28 | 43 |
| Aggregator of a cell | 704 | 29 to 46 | 55 to 68 |
| Above the cells | 222 | 29 to 51 | 52 to 76 |

The reserve alone was not enough, since failed views wasted most of their bytes:

| Waste (S, old code) | Change |
|---|---|
| A relay sent 10 to 14 kB of proposals | Later leaders name only operations that have spread. After a failed outline, their body is empty |
| Relays received up to 20 copies of a certificate: from origins, from the core, and back from their children | Up to the default block, origins send only to the roots. Replies and climbs are offers |
| A root received 65 kB of reports | After view 0, only one aggregator of a set reports gains of under 15%, and upper ranges get no permanent standby |
| Standbys and drawn public nodes took whole cells whose other aggregator worked | After view 0, a small range fails over only if none answers, and to no drawn node |
| Aggregators sent 2.5 kB of statuses after each certificate | Only in a degraded mesh, or a later round |

## Options

The cells are overruns, and the worst window in kB (S). The rows are cumulative builds, and some change several things.

| Build | 240, padded | 300, 8 kB | 1,000, padded |
|---|---|---|---|
| Old code | 122; 146 | 16; 91 | 397; 198 |
| Shorter proposals and offers. The reserve binds once the epoch is overdue, and full aggregators refuse votes | 82; 120 | 5; 85 | 4; 91 |
| Fewer reports, and no revocation in the last phases | | 11; 92 | 9; 88 |
| No refusals | | 8; 93 | |
| The reserve also binds parts, once overdue | | 4; 94 | |
| It binds from the window's start | 2; 82 | 0; 78 | 4; 94 |
| Larger sums for roots and public nodes, and a late delta may take the reserve | 5; 92 | | 4; 96 |
| No standby while one aggregator answers | | 0; 80 | 1; 83 |
| 2.5 kB more for aggregators, not kept | | | 3; 84 |
| **An overdue aggregator revokes all parents, not only those that have pushed in this window** | | | **0; 80** |

With two silent leaders and a third that equivocates, the build before the last had at most 76 kB among 1,000 nodes.
On 24 new seeds of 144 nodes with the benchmark's payload, the build of the third row from the end had 62 to 74 kB on 23, and 83 kB on one. The last change took that seed to 80 kB; the others were not repeated (S).
[The open block's delta](bugs/full-relays-refused-a-late-delta.md) was exempted from credit after all of these runs. The final code kept the cap on 24 further seeds of those 144 nodes, with 61 to 73 kB (S).

**Cost.** Four healthy epochs of those 1,000 nodes took 60 s before and 62 s after, and eight of the 240 took 130 and 131 s (S, sums of whole seconds). Healthy epochs of 4,000 nodes were as long as before (R).
A block of a later view carries fewer operations. A partition of 40% of 240 nodes for 40 s took as long as before, but had one overrun of 0.4% instead of none (S).

## Wrong guesses

- **Full aggregators can refuse votes cheaply.** Notices and grants cost them 3 to 6 kB, their voters failed over to standbys and public nodes, and the epoch took 112 s instead of 76.
- **The reserve can wait until the epoch is overdue.** The parts of later epochs have arrived by then.
- **Grant credit again as the reserve shrinks.** It only alternated with notices.

## What remains

- **This is a sum of estimates, and no proof.** An aggregator that also merges can receive 10 kB of inputs before its revocations arrive. One that replaces a silent set carries twice its topics. When two or three views
  fail after their votes, the margin is therefore 2% among 1,000 nodes, and 4,000 have four times as many such nodes. Separate roles would end that.
- 4,000 nodes were not simulated, since an epoch took over four minutes. Their views last longer than those above.
- One token bucket for all later rounds was not built. Any use of it by a full node is an overrun, so it would only slow the round that ends the epoch.
- `is_view_reserve_short` still decides from an empirical limit whether sketches wait for the lock. A sketch needs its whole group, so one node's room cannot decide.
