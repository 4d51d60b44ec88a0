# When a node without a vote log may sign

Such a node may already have voted in the epoch in progress. It used to abstain until three peers had confirmed an epoch and
one more was final. Lying peers could replay two old epochs; the node then wrote a new log and could vote twice. All figures
are simulated.

| Option | Outcome |
|---|---|
| `f + 1` confirmations | One honest peer that lags completes `f` lies |
| A quorum of confirmations | Sound, but by estimate 0.4 MB of polls at 4,000 nodes, and outbound-only nodes cannot be polled |
| A random nonce in a finalized block (chosen) | Sound without trust in peers, for one operation per lost log |

The block is newer than every lost vote, so none of those can be for a later epoch. The nonce has its own operation tags,
because an added field would change the digests of stored bodies. Nodes of `87412a3` cannot decode those tags.

## Two ways to halt a small mesh

A `Join` needs the nonce too. Otherwise a newcomer without a log raises the quorum before it can vote, and halts a mesh of
four with one node down.

The first version kept the nonce in memory. A restart while the `Join` was in flight drew a new one, and halted the same
mesh. The nonce is now stored until the log replaces it. A backup from that interval is then as unsafe as any old log: the
node detects the rollback only from its signature in a later certificate.

## What remains

No block precedes epoch 1, so a founder without a log trusts a third of the registry that the chain is empty. Requiring a
nonce from epoch 2 on would halt every run whose founders reuse their keys. A run that has lost more than `f` logs halts, as
it did before.

## Cost

In recovery seeds 7000 to 7119 every node recovered before and after. Finalization resumed after 5.3 and 5.6 s in the
median, and 27 and 40 s at worst; the second run also includes a change to block bodies.

When `f` nodes lose their disks at epoch 5, the last has a new log after this many epochs, download included. Each cell has
six seeds, three of them with a quarter of the nodes outbound-only.

| Task | 4 nodes | 7 nodes | 16 nodes | 31 nodes |
|---|---|---|---|---|
| 2 s | 3 to 5 | 3 to 6 | 4 to 11 | 4 to 15 |
| 120 s | 1 | | 3 to 5 | |

One of these 36 runs exceeded the traffic cap, with 2.08% in an epoch with seven failed views. With two groups instead of
three, one of the 31-node runs did too, with at least 2.78%. Nodes that abstain still get drawn as leaders, and serving
them fills the voters' windows. At `87412a3`, two of the 36 exceeded the cap. This is not fixed.
