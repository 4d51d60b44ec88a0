# The HTTP API and the commands

## A server for 4,000 processes

Every node serves the API, so an idle one must cost nothing. `http.server` needs a polling thread and has no bound on its
handler threads. A web framework would add several dependencies to every node for ten GET routes. Neither was measured.
The server uses asyncio streams with h11 as the parser, and starts its two threads with the first requests that need them.

## Weights that a client can verify

The block's `weights_root` covers the serialized checkpoint, bases included, so a separate export of the weights could not
be checked against it. The checkpoint's canonical encoding was therefore made a safetensors file. The route streams those
bytes, and the client hashes and loads them without a learner or training data.

## The loss curve

The chain holds no losses, and evaluating every checkpoint on every node would take time from training. A node evaluates
only while a dashboard polls, on a grid whose stride doubles, so earlier points are reused. The first view of a 27-epoch
chain took 21 s to fill on a loaded machine.

## Bounding the replay of missing deltas

A request for old weights on a node that joined from a snapshot replayed every missing epoch, on the thread that also
serves all other old weights, and for as long as the client stayed connected. Two such requests held both transfer slots,
so the latest weights were unavailable meanwhile.

| Option | Result |
|---|---|
| Refuse to replay, or limit the epochs per request | Rejected: a delta without a reachable copy would no longer be fetchable |
| Replay in the background after a request | Rejected: one short request would cause hours of work |
| Answer 429 after 20 s, keep the replay's position, and limit its share of the time | Chosen. Every epoch stays fetchable by repeating the request. Beyond the first 30 s, a replay takes four times as long |

A real node without peers or the deltas of epochs 1 to 60 served the weights of epoch 22 to `curl --retry` in 94 s. After
the burst it used 27% of a core, and during the burst it sent its latest weights in 0.07 s.

## The ticket file

The transport needs a peer's key as well as its address, and a joiner needs the genesis. Fetching them from an address
would mean trusting whoever answers. The ticket file carries the genesis and up to 64 current peers, so joining needs no
address at all, and a peer that the file does not list is named as `KEY@HOST:PORT`.

## Memory estimates

The first guess, ten times the model size plus 300 MB, gave 4.3 GB for the 100M preset; the measured peak was 7.1 GB,
mostly activations. The learner's own estimate with one task gave 6.7 GB against 7.6 GB, and 0.88 GB against 0.96 GB at
10M. A node also derives bases or audits while it trains, so `loom plan` counts two tasks on the CPU.

## Successor runs

The initial weights are an exported model stored beside the training data, so mirrors, `--training-data` and every command
find them without a new option. The first successor run began at its predecessor's loss, 1.645, and rose to 1.887 in three
epochs, because the learning rate schedule restarted. With the schedule continued through the existing settings, the loss
was 1.638 after three epochs.

## Found by following the guides

The guides were followed with a wheel and a git URL, on five network namespaces. Meshes of two to four nodes with one group
showed faults that larger test scenarios had not:

- A node more than three epochs behind never started to download.
- The only reachable node of a mesh stopped training for good after one slow epoch.
- Receipts were lost when epochs were bound by compute: 2 of 236 epochs were credited.
- A fetch timed out before one 32 kB slice could cross the link, so a node that missed a delta fell ever further behind.

Rewriting the input files in other forms showed that sorting the keys of `genesis.json` changed the run id, and that a
non-ASCII run name stopped `loom plan` in an ASCII locale.
