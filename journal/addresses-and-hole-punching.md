# Addresses below the protocol, and hole punching through a directory

## Problem

With 80% of the nodes behind NAT, 0 of 36 updates merged. Addresses were on the chain, so repairing one needed a block that
a mesh with wrong addresses could not finalize. Nobody tested an advertised address, and a member could aim 39 times its own
bytes at a third party.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where are records kept? | At four public nodes per key | At every public node: a new one would download 260 kB at 4,000 nodes (calculated) |
| Who coordinates a hole punch? | The directory node that answers the lookup anyway | The schedule alone: both ends must know the edge and fetch a record, which costs as much, and repairs, newcomers and rebooted routers are on no schedule |
| Which side sends first? | An opener with a short hop limit, then the peer | Both at once: 12 of 51 pairs connected behind routers that accept unsolicited input, and 51 with an opener (prototype) |
| What proves `public`? | A datagram from another port; with 32 public nodes, from another host too | A node that was never contacted: a small mesh has none |
| When is an address challenged? | Before bulk data | Before any message: a round trip and 125 bytes for each new aggregator |

## What failed

All figures here are simulated, on home links at the stand-in's rate.

- **The first version never finalized a block at 64 nodes.** Whatever nodes behind NAT start lands fivefold on the public
  ones. Their replies queued for over 2 s, the fixed timeout of 1.6 s fired, and each retry moved load to the next node.
  In 300 s a public node received 66 kB of lookups, 40 kB of challenges and 32 kB of records. Timeouts that start at 5 s, one
  token bucket for all retries, and one lookup per edge instead of two gave 15, 7 and 5 kB in 120 s. That alone did not end
  the stall: the budget also had to stop refusing replies, and broadcast and polls had to leave the public nodes.
- A key's four successors were too uneven: one node answered three times the mean. Four of twelve are now drawn.
- When 7 of 16 public nodes moved at once, 6 to 20 of their 52 peers had found each after 30 s. With an announcement by the
  moved node it is 19 to 33. That run, with attackers, still stalled on spent budgets. Without attackers, renumbering 12 of
  56 nodes gives a longest epoch of 17 to 24 s, against about 11. Reserving bytes for such repairs gained nothing measurable.
- A founder cannot know its class. Guessing `outbound_only` kept 27 to 30 of 30 nodes, and `punchable` 26 to 30, because a wrong
  guess starves a node for an era. The first era now has no tasks until the classes are corrected; alone, that gave 28 to 30.

## Real routers

`benchmarks/home_routers.py`: 30 `loom node` processes without network options, links at five times the stand-in's rate,
no added delay or loss. In `mixed`, 20 nodes are punchable and 4 symmetric. Three runs, each beside a `public` one:

| Run | Median epoch, `mixed` / `public` | Ratio | Merged | Still registered | Most bytes between live epochs |
|---|---|---|---|---|---|
| 1 | 1.90 / 1.91 s | 0.99 | 100% | 28 | 68 kB |
| 2 | 2.11 / 1.84 s | 1.15 | 100% | 26 | 76 kB |
| 3 | 1.81 / 1.82 s | 0.99 | 100% | 27 | 80 kB |
| `mixed`, later revision | 2.21 s | | 100% | 27 | 93 kB |
| `symmetric`, later revision | 2.62 s | | 94% | 30 | 95 kB |

The last column is only near the checker's rule, but two of its values exceed the cap of 81 kB. Every run found the right
number of nodes in each class. Twelve reboots of punchable nodes' routers cost no epoch, and four in `symmetric` at most one.

## Open

In `mixed`, most symmetric nodes fall behind and are evicted, also without a reboot. Only public nodes can serve them. In
simulation those refuse pushes and repairs at 11 to 45 kB of a window, because other quotas claim the rest.
