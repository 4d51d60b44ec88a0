# Showing whether the model learns

A run's loss once went from 4.8 to 29.9 with nothing amiss in the status or the metrics, because a node evaluated
checkpoints only while a dashboard was open.

| Source of the loss | Why not, or its cost |
|---|---|
| The training loss of the node's own task | Free, but noisy, taken at the group's private offset, and absent on nodes that do not train |
| A loss in each block | Every voter would have to evaluate before it votes, and would then depend on the data mirror |
| **Each node evaluates 16k held-out tokens every eight epochs** | A forward pass: about 2% of a 1.3B node's time (calculated), and capped at 5% |

The alarm compares with the lowest loss since the node started, or with that of uniform predictions. A node that starts after a
mild divergence therefore raises none. The test bed's nodes do not evaluate, since its checker does.

TensorBoard files are written by `loom watch`, not by the node, so that a full disk or a slow library there cannot delay a vote,
and any node's URL can be followed.

The dashboard's curve shows the later half of its points by default. A logarithmic axis was the other candidate, but losses
between 5.5 and 0.9 span less than one decade, so it would have left late progress almost as flat.

## On a real mesh

Chromium followed 24 processes with home links, two gossip rounds and a forger. A frozen node showed its warning after 4 s.
A mirror outage raised its alarm at the sixth empty block, and a tenfold learning rate three epochs after it took effect.
A node that was paused for 25 s lost no credit in two of three
trials, because it replayed its tasks; in the third, the dashboard listed the lost epochs.

The status once showed a loss that was 39 epochs old. The 5% cap was the wrong guess: the test bed had turned the periodic
evaluation off. Reading that code still showed two faults, which only unit tests have reproduced:

- A suspension during an evaluation postponed the next one by 19 times its length. Only CPU time counts now.
- At 256 tokens/s, the cap allows one evaluation in about 47 epochs (calculated). Between two, a node now evaluates 512 tokens
  every four epochs, and a rise starts a full evaluation. Fewer tokens in every evaluation would make the curves of nodes differ.
