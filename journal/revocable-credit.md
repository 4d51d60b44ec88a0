# Revocable credit on one counter

All figures are simulated on the stand-in, whose cap is 81.4 kB, with one run each unless noted. Other mechanisms changed between the
steps, so only figures in one row or sentence are comparable.

## Problem

No benchmark of the main job had kept the cap. Three simulated runs of `benchmark-64` with 120 epochs had 0, 2 and 7 overruns, of up to
122 kB, and a real one of 131 epochs had 84 kB. All those itemized were in epochs of about 60 s with failed views, at public nodes. We had
expected nodes that lag, as in earlier real runs. The causes were the same for both:

- Only requests could be throttled. Pushes and votes arrived however full a window was.
- The node's own consensus messages were never refused. One relay sent 19 kB of proposals.
- A certificate that arrived before its parent was final started no window.

## Decision

`network/budget.py` and `network/flow_control.py` have the rules. Credit is a set of accounts that stands until the receiver revokes it, and the
counter keeps one vote and one notice per active peer. **That bounds honest traffic only up to first contacts and one round trip of
messages**, for which the last 5% of the cap are left. It is no proof.

| Option | Result |
|---|---|
| Cumulative byte credit per edge, as in [the model](lean-overlay.md) | Not built. An aggregator hears 40 to 60 peers in a slow epoch, at 1 kB each. A first-contact allowance of 640 bytes for each is 38 kB, about what they sent without any credit (calculated). One-way edges would also need a grant per epoch |
| Throttles for requests only | The previous design |
| Revocable credit for every account | Kept. No byte in a window with room; 2 to 5 kB of notices in a full one |

## Steps

| Change | Before | After |
|---|---|---|
| Credit for all accounts, windows from any certificate, one kind of renewal | `uneven-links-with-joiners` 32 and 49: 83 and 88 kB. `home` 2: 89. `home_long_tasks` 200004: 85 | 76 and 70; 70; 78 |
| The same, on the flat vote tree with three failed views at 64 nodes | 82, 89 and 85 kB in 59, 47 and 72 s | 81, 83 and 85 kB in 78, 62 and 81 s |
| Downloads outrank uploads; measured traffic replaces the quotas | Those seeds 32 and 49: 81 and 76 kB, 93 and 86% merged | 68 and 65 kB, all merged |
| A full node keeps 4 kB for its paths | Three failed views, seed 3: 89 kB | 76 kB; six seeds have 67 to 80 |
| The default block outranks leaders' views; the reserve grows from 21 to 29 kB; uploads leave room for the usual downloads | 128 nodes, 16 healthy epochs: 11.2 s, worst 64 kB | 11.6 s, worst 59 kB |

So credit alone does not help where all aggregators fill together, as [the first budget](traffic-budget.md) had found. It needed the
smaller fan-in of the vote tree, and above all **less spending before the first view fails.** Every traced overrun had 46 to 58 kB by then,
much of it the node's own uploads. The timeout and the default block then cost an aggregator 11 to 15 kB.

Before the changes under [Two collapses](#two-collapses), 3 new seeds each of eight families, 4 of `ordinary` and one of `many_groups` had no
stall. Only the last exceeded the cap, at a substitute relay. A real run of `benchmark-64` with 100 epochs, on four overloaded cores, kept every
promise with at most 66 kB. The campaign was not repeated afterwards. Seed 8007 of `mixed`, with a pause of 42 s, passed before this design and
now has 90 kB; that was not traced.

## What failed

| Design | Result | Replacement |
|---|---|---|
| A notice for each change of level | 8 kB of notices in one window | A peer must first have sent 200 bytes in closed accounts, unless its votes must stop |
| The node's own messages used the bytes that revocations freed | It then sent no keepalive, missed the commit certificate, and lagged into an overrun | A floor under that credit; keepalives need none |
| A revocation expired after two epochs | The two blocks after a slow one took 5 s | Four epochs |
| One level for all of consensus | Nodes refused the default block with 10 kB left, and waited 42 s for a renewal: 113 kB, against 67 without any refusal | The account `DECISION`, and the node's own vote above it |
| A renewal 42 s after the window filled | It funded retries while the default block was under way | The wait starts once the leaders' views have failed, and not while a quorum runs a new round |
| A renewal only once per usual epoch | With tasks of 180 s, a first epoch took 968 s, and 505 s with the nominal period | The nominal period for a full window |
| The counter left out a peer's bytes beyond its quota | An honest parent pushed more than that in operations. 512 real processes had windows of 81 to 84 kB, partly uncounted | Twice the quota for neighbors, and a flood begins at twice the quota |
| Messages were charged only when queued | A slow uplink held 19 kB of uploads and operations while it refused votes | A full window drops that backlog |

## Two collapses

Two real runs of 512 processes fell into default blocks for good. Three forced default blocks reproduced that at 192 simulated nodes: four
of the six later epochs took 166 to 223 s, with 431 overruns in all.

| Cause | Fix |
|---|---|
| Uploads left room for the measured traffic of recent windows. Refused sketches caused repairs, which raised that measurement | No measurement limits uploads. Those of the next block have the level of downloads, and later ones a fixed share |
| That level alone took the reserve, with parts of three epochs in one window | Pushes for later blocks lose their credit first, and all uploads count towards that share. The mesh then merged in the first epoch after the three, with 40 overruns |
| Revoked votes went to standbys, which filled too. Without any refusal of `DECISION`, the three epochs took 193 s, against 215 | A window refuses no vote once it or its predecessor has exceeded the cap. This was not measured alone |
| Senders checked credit only when they queued a message: 28 kB arrived after a revocation | A revocation drops the queued messages |

The next real run had 225 epochs and three overruns of 82 to 83 kB, at mergers without a vote role, whose reserve was 15 to 20 kB. Every node
now keeps the busiest role's, and stops 2 kB earlier. A lower level for later blocks' parts gained nothing (82 kB with either), since those
parts then travel for the next block.

## What still exceeds the cap

| Case | Arithmetic |
|---|---|
| An attacker that ignores revocations, but stays below a flood | `drain_servers` sent one node 40 to 90 bytes a second. Twice the quota allows each key 320, so one key fills the cap in 250 s. The receiver cannot prevent that |
| Rounds that keep failing with a quorum | Each costs a public node on home links about 20 kB, and an aggregator 142 bytes per voter and view. Nothing bounds the rounds, and refusing them stalls the mesh. **Three rounds now cost 96 to 120 kB, depending on the draws, against under 106 before this design,** since refusals lengthen the epoch |
| Three views that fail after all their votes, from about 200 nodes | A role has 46 to 60 kB before them, and they cost 25 to 30. Five of 192 nodes exceeded the cap in the first such epoch, before the last changes of the levels. Separate roles for votes and parts would avoid it |
| A lock in view 0 without a commit, and a failed view 1 | Three prepare phases and two commit phases follow 50 kB of parts. A real run of 512 had 56 overruns, of up to 107 kB. With 256 simulated nodes, refusing view 2 cost 138 s and 157 kB; accepting it after a lock, 61 s and 104 kB. Staying in a locked view for longer was not tried |
| A pause that needs more than one allowance | P5 grants those renewals. `test_pause_of_ten_epochs_needs_no_more_than_one_allowance` asks for more than P5 |
| A bare quorum | Every full node must go on, so all wait for the renewal: 129 kB in `mixed` 103 |
| The first epoch of up to 64 public founders that start minutes apart | Each confirms checkpoint 0 with a third of the others, repeatedly: 30 kB of polls and 13 kB of handshakes before any view. That is avoidable, but not by credit |

The server of upgrade records keeps its own timer. A finished run starts no window, so on the counter it would serve an eighth as fast (calculated).
