# Fewer retries, and offers instead of copies

All figures are simulated. The cap is 81.4 kB.

## Problem

One failed view among 4,000 real nodes caused 28 overruns. A review found that most bytes after failed views were retries of votes, and that [every peer answered a status with the whole proposal](long-epochs-and-the-cap.md#copies-of-an-inline-proposal).

## Changes

1. **In a vote tree that is not degraded, the prepare votes of the three leaders' views go once,** without acknowledgement, retry or failover. Commits, timeouts and the default block still repeat theirs, and so does every view after a recent default block.
2. **A status gets an offer of the proposal.** The node requests it from one peer at a time, and reserves the reply. Open requests for a body ask for at most one body together, and reserve it too.
   The whole operations in an outline have a limit that follows from the plan and the registry, and `verify_proposal` enforces it. A leader names the rest by id.
3. **[Refused messages](bugs/refused-send-counted-as-sent.md) no longer count as sent,** and a status needs the credit of a lock instead of that of a poll.
4. **The timeouts of later rounds are as urgent as the views that they open,** and a small mesh keeps its paths while a quorum ends rounds.

## Each change alone

The benchmark with 300 nodes, 8 kB and the body of 4,000, seed 2. All cases fork from one state, and each undoes one change. The paced release of sketches is in all of them. Each cell is one run, of the slowest epoch.

| Fault | Build | Seconds | Worst window, kB | Overruns |
|---|---|---|---|---|
| Three views fail after their votes | Changes 1 to 3 | 74 | 79.9 | 0 |
| | Without 1 | 101 | 105.2 | 61 |
| | Without notice of refusals | 78, and the next epoch 36 instead of 9 | 83.1 | 1 |
| | A status needs the credit of polls | 75 | 84.2 | 1 |
| 40% are cut off for 40 s | Changes 1 to 3 | 60 | 75.8 | 0 |
| | Without 1 | 63 | 83.5 | 1 |
| 29% crash | Changes 1 to 3 | 46 | 70.6 | 0 |
| | Without 1 | 93 | 103.8 | 9 |
| View 0 fails, and view 1 has a proposal of 1,220 bytes | Changes 1 to 3 | 39 | 77.4 | 0 |
| | Without offers and reservations | 38 | 76.0 | 0 |

Change 1 gives nearly all of the gain, and needs the paced release: on the commit before that, it took the first fault only from 65 overruns to 54. Differences of one overrun are within the noise of a draw.
**Change 2 shows no gain in this mesh.** It bounds the case of the real run: a node that ten peers answer gets one copy instead of ten. It was not run among 4,000 nodes.

Three failed rounds among 24 nodes, of which five are public, over eight seeds:

| Build | Worst windows, kB | Mean |
|---|---|---|
| Before changes 1 to 3 and the paced release | 97 to 121 | 107 |
| Changes 1 to 3 | 78 to 135 | 107 |
| With the paced release | 73 to 132 | 104 |
| And timeouts that full nodes accept | 80 to 122 | 97 |
| Or open paths | 74 to 123 | 99 |
| Both, which is change 4 | 78 to 102 | 88 |

That epoch took 102 to 159 s instead of up to 240, and five of the eight still exceed the cap. A public node holds 55 to 65 kB after the first 30 s, about half of it parts, and nine views cost it more than the rest.

## What failed, or was left out

- **Strictly one request for a body at a time.** It was built first, but reaches the fourth holder after 16 hops instead of 4 (calculated), even for one short operation. Every second request therefore still goes to up to three.
- **No escalation of view 0 in a flat tree.** With it, the mean above fell from 93 to 86 kB on an intermediate build. But the two relays of that view last for 32 epochs, and right after a crash the retries are what finds a running one.
- **Offers of certificates.** One takes at most 650 bytes among 4,000 nodes, and a lost offer or request would delay the end of an epoch. They are sent whole, under the `ReplyLimiter`.
