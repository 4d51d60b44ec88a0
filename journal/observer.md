# An observer, and a mirror of the weights

A user's trial of release 0.3.0 found three gaps. A public dashboard needed a voting node. A newcomer waited 131 s for a model that HTTP delivered in 3 s.
One dashboard showed the loss of epoch 8 at epoch 119. All figures are from real processes on loopback, on one or two cores of a loaded machine.

## The observer

| Option | Verdict |
|---|---|
| A keyless peer on UDP | It would spend its peers' caps, and needs admission. Not built |
| A proxy for a node's API | It verifies nothing. Not built |
| Blocks only, without weights | It could show only a loss that its source claims. Not built |
| **A store in a node's layout, filled through HTTP** | The monitor, the API, `loom status` and `loom verify` work on it unchanged. It needs the training data and the weights' memory |

- The first rule for "caught up" was a lag of at most two epochs. At four epochs a second on shared cores, an observer stayed 7 to 12 behind and never showed a loss.
  It is now caught up once it has reached an epoch that a source recently called its latest.
- A timeout per socket operation let a source prolong a response without end. Every API request now needs 10 kB/s beyond its timeout, and a source that fails
  slowly is demoted for nine times the lost time. A large false response at just above that rate still delayed the others for seven hours at the 256 MB limit of a state.
  With several sources, each step now has three usual epochs, plus the time to rebuild a checkpoint. That doubles when a source that has exceeded it has another turn, and progress resets it.
  Each source has its own partial file of weights. With one file, a liar's first bytes failed an honest source's download, and got that source demoted.
- Old entries are stored only if their last hash is proved against the tip, since departed keys can certify a branch.
- It follows no successor. Anyone can create a migration's genesis, and an upgrade needs another release anyway.

## The mirror

The mirror could have supplied a state and a certificate too. That would be a second way to skip the ledger, beside the one that protects the vote log.
It is instead one more base in `WeightSync`, whose root comes from the node's own ledger. Its cost is assumed, not measured, to be a tenth of a snapshot from peers.

One file would need range requests to resume, which `python -m http.server` lacks, so a checkpoint is split into files of 16 MiB. With 4.3 GB of synthetic chunks, publishing took 17 s
and 71 MB of memory, and the verified download into a store 31 s and 122 MB. No node has loaded a 1.3B checkpoint from a mirror.

## A recent loss

An evaluation of 16,384 tokens can cost several times the training of eight short tasks, and gets 5% of the time. A larger share costs credit, and a
smaller sample makes the curve and the alarm noisy. The divergence probe already evaluated 512 tokens every four epochs, so the status now shows its result, corrected by its
offset at the latest full evaluation. The probe has its own thread, since it waited behind evaluations. The estimate's error was not measured.

## The light client at 4,000 members and 10,000 epochs

`benchmarks/collective_tools.py` replaces one member per epoch. From the genesis, `loom credits URL` took **128 s** in one run. Its bisection probed arbitrary epochs, so the
node applied up to 256 entries for each state, within a quarter of one thread, and failed probes were downloaded again. Probes are now the first
epochs of segments, whose parent states are stored, and are cached: **16 to 22 s** in eight runs. The two changes were not timed separately. The rest should be mostly one
pairing check per new key (calculated, not profiled), which batch verification could shorten.

## `loom verify URL` at a newcomer

Reading 200 old epochs took 29.5 s at a newcomer, 1.3 s at a founder, and 1.2 s at the newcomer afterwards. The mesh finalized 29 epochs meanwhile, and the client waited 29 times:
repair fetched seven old epochs per new one, since it has only a quarter of the cap. A verification there thus lasts a fixed share of the run's age. The cap outranks
that, so the command now warns, and names faster sources.
