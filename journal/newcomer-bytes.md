# What a newcomer downloads

**Problem.** At 4,000 nodes and 30% churn an hour, the stand-in's cap leaves 3.4 MB for each newcomer, which needed 4.6 MB. A block's body
leaves 240 bytes for each replaced node.

## The state

Measured on the real transition: 4,000 founders, then 40 blocks with eight departures, five returns and three joins each. The simulator's keys
have 64 zero bytes, so real ones add 0.26 MB to the first two rows (calculated).

| Change, cumulative | Encoded | Transferred |
|---|---|---|
| Before | 1.62 MB | 0.95 MB |
| An assignment is encoded as its differences from the next one | 0.96 MB | 0.53 MB |
| Chunks are compressed with the founders' identities as a DEFLATE dictionary | 0.98 MB | 0.26 MB |

| Option | Outcome |
|---|---|
| Bitmaps instead of lists in assignments | 40 kB instead of 17 kB, and another type for every reader |
| All keys first in the encoding, so that a download reuses the chunks of the genesis state | One reused id changes a chunk of 32 keys, and clients would need a new layout |
| One aggregate of all possession proofs | An account's proof cannot be subtracted when it expires |
| Better coding of the snapshot | The 1M model's has 1.69 MB after 120 epochs, already less than the entropy of Gaussian weights. The simulator's has 2.12 MB |

A simulated newcomer of 64 nodes receives 2.8 to 2.9 MB until its first vote: 2.12 of snapshot, 0.2 to 0.4 of deltas, and the rest in entries,
offers and headers. With the state of 4,000 nodes, that is 3.1 to 3.2 MB at the start of a run, and 3.4 MB after two hours (calculated).
**Once all founders have left, the state has about 1.4 MB, and the download 4.3 MB.** Each account then has 128 bytes of keys and 64 of proof,
and stays for 384 epochs after its removal. A model of 1.3B parameters does not notice any of this.

## Operations

| Operation | Bytes (simulated) |
|---|---|
| `Join` with a ticket | 322 |
| `Presence` | 67 |
| `Departure`, for all leavers of an epoch | 59 |

With the benchmark's mix of four new keys to six returns, a replaced node costs 250 to 320 bytes (two simulated runs, the second
with more replaced attackers), so the body of 4,000 nodes is nearly full at 25 s an epoch. A `Join` did not shrink: 288 of its bytes
are two keys and three signatures. Without the transport signature, a joiner could take another's transport key. An aggregate of the
two BLS signatures would save 48 bytes, but light clients need one of them as the possession proof, and the admission id needs the other.

## Time until a node votes and trains

`python -m benchmarks.churn scenarios/benchmark-64.toml --epochs 576 --seed 3`, simulated: 62 to 64 nodes stayed registered, and 99.6% of the updates merged.

| Start | Count | First vote: median, worst | First task: median, worst |
|---|---|---|---|
| With a snapshot | 11 | 428 s, 641 s | 462 s, 884 s |
| With deltas only | 24 | 59 s, 239 s | 300 s, 750 s |

Servers supply a newcomer about 8 kB/s beside the exchange. The first task then waits up to 64 epochs for its group's offset window. A newcomer could
join the group whose window starts next, but it attests nothing in this era, so that would only gain it 2.5% of its credit (calculated).
The long waits of members had [three causes](bugs/request-timeout-after-outage.md), which this run still had.

## CPU

The rules took 44 ms per block of 4,000 nodes on a loaded core, and now take 36 ms (three runs each). Each pass over all accounts costs 2 to 6 ms in
cache misses, so the roster is computed once, the peer table is updated, and key hashes are indexed. The encoding of differences costs 1 ms.
The index also removes a pass for each `LateProof`, of which a block can hold 128.
