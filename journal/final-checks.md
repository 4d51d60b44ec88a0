# The verdict of a long run

**Problem.** The final checks had only run on up to 324 blocks of 4,000 nodes, where every node stored every epoch. They took two minutes, with 76 machines held.
After 850 blocks, half of the nodes have skipped the old ledger. We found the following by reading, since the budget allowed one such run.

## P1: the probes went through the capped mesh

Each machine downloads every epoch from its part of `f + 1` nodes: 22 of about 47. At the end, 24 to 28 of them hold the first epochs on average, so 2 to 19 machines fall short (calculated).
They would then have asked the other nodes for blocks, which makes a node fetch each one from its peers, for up to 60 s. Any failure of the restorations that follow breaks P1.

| Option | Outcome |
|---|---|
| Probe every node | Not built: up to twice the requests, on all machines |
| Ask for the delta first, which never fetches. Start with the oldest stores. Publish each machine's count, and request restorations only if their sum is under `f + 1` | Chosen |

The checker is unchanged, and counts the nodes of all machines as before. A node that is asked to restore a block and fails is now a violation, where it used to be left out.

## Time

| Step | 66 blocks, 44 machines (real) | 850 blocks, 76 machines (calculated) |
|---|---|---|
| Probes of the disks | 4 to 7 s | 30 to 90 s |
| Meanwhile, a node rebuilds the weights at the start of a machine's era, and the launcher computes the chain's states | 12 s, with the losses | 110 s |
| Replay, and its comparison with the chain | 27 s | 60 s |
| Meanwhile, the first machine collects and checks the histories | Under 30 s | 150 s |

These steps used to run one after another, about 260 s until the replay's end (calculated), and the other machines stayed until the histories were checked too. The first machine now collects
the replays on a thread, and logs when the others can be released. They cannot go with their histories, because replaying 54,000 updates would take one machine 14 minutes.

The rebuild is the limit. Nodes keep six snapshots, so an old era starts from the genesis, and the API throttles that after 40 s. The machine's cache has those weights, but P1 includes that a node serves them.

Memory grew from 7.2 to 11.7 GB per machine between blocks 55 and 300 (real), which gives at most 22 GB after 850. A chain state adds 0.3 MB to the launcher, since it shares most values with its parent (real).

## Ending at the target loss

The learning rate depends on `duration_epochs`, so a run needs a margin, which costs 0.8 core-hours an epoch. `SIGTERM` before the last task leaves P6 broken, and gives every other verdict.

| Option | Outcome |
|---|---|
| The checker accepts any stop after the target loss | Rejected: a stalled mesh would pass, and nothing shows that the run can end |
| The launcher signs a change of `final_epoch`, as an operator does | Chosen, as `ends_at_target_loss`. P6 needs the loss of the certified weights, evaluated again, and a chain whose training has ended |

With 120 real nodes on three emulated machines, 60% churn an hour and forced snapshots, the run finished 19 blocks after that loss and kept every promise.

## A client's record

`benchmarks/api_check/sample.py` polls three honest nodes of each machine inside their network namespaces, with no code of the product. It finds forks, rollbacks on intact disks and damaged parts.
`check.py` needs the answers of all nodes, and the whole table of credits from each in every epoch.
