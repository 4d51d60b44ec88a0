# The default group count

## Problem

The 1M model's loss was higher with 4,000 nodes than with 64. The planner gave them 4 and 3 groups.

## Options

`docs/learning.md` has the losses, from real training without a network.

- **One group per 20 kB of the cap** (the old rule). Its guess was that more groups help when tasks are short. But a node's
  own sketch is free, so two groups get the largest delta: at epoch 30 they beat three by 0.012 to 0.016 and four by 0.03,
  for each of three seeds.
- **One group per 40 kB** (chosen). It gives the 1M model two groups. The 10M model gets up to 18; 16 were 0.009 behind two,
  with one seed.
- **Two groups unless 32 or more fit.** At 10M, 36 groups tied with two and the counts between were worse. The difference is
  about that between seeds, and two groups of the 1.3B model need 28 GB of host memory instead of 19 to 21. Not adopted.

No group count closes the remaining gap of 0.014 between 4,000 and 64 nodes, which comes from the smaller payload.
