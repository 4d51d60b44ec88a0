# Upgrades that nodes perform themselves

## Problem

Release 0.3.0 upgraded within one chain, so every node carried the rules and messages of both protocols. With
[one live protocol](one-live-protocol.md), an upgrade ends the run. `loom migrate` can continue it, but 4,000 volunteers would each have
to act after the end, and the run would stand still until they had. They should act before it, once, at any time.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| Who supplies the program | The chain names a download; the volunteer names an executable | The volunteer. Otherwise the steering keys could run code on every machine |
| How the process changes | A supervisor; an exit status for the service manager; `exec` | `exec`. It keeps the process id and the options, and the unit and the container command need no change |
| Who is ready | Protocol at least that of the upgrade; exactly that one | Exactly. A node that has staged protocol 5 would derive another genesis than one with 4, and the successor would lack its vote |
| Founders' addresses | The latest that each node knows; those of the old genesis | The old genesis's, since nodes know different ones. Current ones go to `peers.json` |
| How an absent node learns of the end | See below | Three records over plain UDP |

The chain's rules read the build's `PROTOCOL_VERSION` in two places: a profile's default, and the activation of an upgrade. A build with
another number therefore computed other states for the same chain. Both uses are gone.

With 30% churn an hour, a ready node is seldom a founder of the old genesis, so the successor can have no member with an address. Those
addresses also determine the address family and whether private addresses are permitted. `Predecessor.addresses` keeps them.

### Absent nodes

Session keys are derived from the run id, so a node of the old run cannot exchange one message with its successor.

| Option | Why not |
|---|---|
| Every node keeps an endpoint for the old run | That is a second live protocol |
| Nodes serve the old run for some time | It helps only nodes that return in that time. It is kept for three epoch durations, in which running laggards fetch the last block |
| The HTTP API | It listens on loopback by default |
| A peer sends the successor's genesis | It has 3.1 MB at 4,000 founders (calculated), and nothing in it shows that it is the right one |

So a peer sends the last block and its parent state. The node checks them with the rule for a skip, and derives the genesis.

**Wrong guess:** that the last block alone yields the genesis. `weights_root` covers the checkpoint's epoch and the successor's chunk size and
format, so only a node with the last weights can compute it. Reusing the block's root would bind every later protocol to today's checkpoint format.
A node without the weights instead takes the root from a peer, with the successor's first commit certificate: the founders sign the run id, which
covers the root.

That leaves a cycle. If over a third of the founders crash between their last vote and its block, they lack the weights, and the successor
cannot certify a block without them. The third kind of record is therefore a block with its delta.

**Wrong guess:** that such nodes are one block behind. [They can be further behind](bugs/upgrade-without-founder-quorum.md), so the last 32 blocks are served.

The records bypass the pacer, and anyone who knows the run id can request them. They are limited to spare bytes and an eighth of the cap. A state
of 1.2 MB then takes about 45 minutes at a cap of 69 kB per 18 s (calculated); a node needs it once per upgrade. Replies without data are not counted.

### Vote logs

A founder gets the initial log only if its old log is intact and it has the last weights. A node that skips to the end has not seen the
certificates that would reveal a restored disk image, and it needs the successor's first block anyway, so its vote cannot be needed for that block.
A node that fetches the missed blocks inspects every certificate, as in an ordinary catch-up.

## Results

Real processes on loopback, five nodes on three cores, a tiny model, one run:

| Step | Seconds |
|---|---|
| Serving the ended run | 5 |
| Start of the new release | 3 to 5 |
| Migration | 2 |
| From the last block until all four founders listen again | 13 |
| An offline node, from its start until it knows of the end | 7 |

The second test failed at first: a service's command still had `--ticket`, and each start replaced the peers that the migration had stored by the
ticket's. Those had all left, so the founders did not find each other.

## Not done

- The second build differs only in its number. A real one must also freeze the rules that verify the end.
- A node skips to the end in one step. Once about half of its registry has left, which takes two hours at 30% churn an hour (calculated), it
  needs `loom migrate`. Intermediate blocks in the record would remove that limit.
- Only public nodes serve the records.
- Nothing has run under systemd, in a container, on Windows, in the simulator or with more than five nodes.
