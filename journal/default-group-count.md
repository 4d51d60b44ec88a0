# The default group count

## Problem

The 1M model's loss was higher with 4,000 nodes than with 64. The planner gave them 4 and 3 groups.

## Options

`docs/learning.md` has the losses, from real training without a network.

- **One group per 20 kB of the cap** (the old rule). Its guess was that more groups help when tasks are short. But a node's
  own sketch is free, so two groups get the largest delta: at epoch 30 they beat three by 0.012 to 0.016 and four by 0.03,
  for each of three seeds.
- **One group per 40 kB** (chosen at first). It gives the 1M model two groups. The 10M model gets up to 18; 16 were 0.009 behind two,
  with one seed.
- **Two groups unless 32 or more fit.** At 10M, 36 groups tied with two and the counts between were worse. The difference is
  about that between seeds, and two groups of the 1.3B model need 28 GB of host memory instead of 19 to 21. Not adopted.

No group count closes the remaining gap of 0.014 between 4,000 and 64 nodes, which comes from the smaller payload.

## The cost with slow nodes

We did not repeat the slow-node test after this change, and kept quoting +11%, which three groups had given. With two
groups, a fifth of 64 nodes being ten times slower lengthens the epoch by 25%. A node that cannot finish its task must
download its own group's sketch too. With `g` groups that adds `0.2 / (g - 1)` to the payload, so with two groups all nodes
send 15% more bytes, and no schedule on saturated links stays under 15%.

Simulated, one seed each:

| Option | Even | With slow nodes | Growth | Notes |
|---|---|---|---|---|
| Two groups | 11.8 s | 14.9 s | 26% | |
| Prefetching up to 65% of the cap instead of 55% | 11.5 s | 14.3 s | 24% | 3 of 126 fault seeds broke P5, against 2 of 168 |
| Up to 75% | 11.4 s | 13.6 s | 19% | The worst window grows from 64 to 68 kB |
| Up to 75% for downloads only | 11.6 s | 14.0 s | 21% | |
| **Three groups** | 12.2 s | 13.2 s | 8% | Higher loss per epoch, above |
| Four groups, 128 nodes | 12.4 s | 13.3 s | 7% | |

**Chosen: three groups where the cap allows two**, if the founders can fill them. It costs 0.8% of loss at epoch 30. With 32 nodes, mean epochs
take 12.3 s instead of 11.9 s without faults, 13.8 s instead of 14.1 s under attack, and 19.8 s instead of 20.6 s under
attack on uneven hosts (7 to 14 seeds). Meshes too small for three groups still exceed the 15%.
