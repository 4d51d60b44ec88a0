# Training data

## Problem
Every replica must sample the same tokens from the beacon's seed. A node with one different byte computes another
digest, and looks like a forger. A production corpus does not fit on a volunteer's disk.

## Decisions
- **Randomness is SHAKE-128 output.** NumPy's generators do not promise the same values across versions. An
  extendable-output function also makes a smaller batch a prefix of a larger one. A batch of 8 x 128 takes 0.3 to 0.7 ms.
- **A directory is ordered by content hash**, after removing byte order marks and CR. Ordering by path would depend on
  the platform's separators, case and Unicode normalization. It also removes duplicates, which would leak into the
  validation split. Loading 25 MB takes 0.12 s.
- **A shard is a Merkle tree with fan-out 128.** Bytes to verify one cold 4 KiB sequence of a 64 MiB shard (derived):

  | Design | Download | Requests | Manifest at 2 TB |
  |---|---|---|---|
  | One hash per shard | 64 MiB | 1 | 3 MB |
  | 4 KiB block hashes in the manifest | 8 KiB | 1 | 16 GB |
  | One flat hash table per shard | 520 KiB | 2 | 3 MB |
  | Binary tree | 9 KiB | up to 15 | 3 MB |
  | **Fan-out 128, two levels** | 16 KiB | 3 | 3 MB |
- **Redirects are refused.** A mirror could otherwise direct requests at a volunteer's own network. The price is that
  hosts which redirect to a CDN cannot be mirrors.
- **The synthetic language is a Markov chain over words, not tokens.** A token-level chain of order 1 is solved by the
  bigram baseline. With a Zipf lexicon the loss passes the bigram's within 250k tokens, and rare words keep it falling.

## Pitfalls
- A `tokenizer.json` can carry truncation and padding, which would cut every document silently. Source code that spells
  `<|endoftext|>` would become a separator. Both are turned off, and tested.
- Many tokenizers add a start token that training never saw, so the exported tokenizer has no post-processor.
- The ByteLevel alphabet spells byte 0 as U+0100. As a special token, that letter in a prompt would become the
  separator. The exported vocabulary spells it as NUL.

## Input variants
48 generated variants of a JSON Lines file and a source file gave no crash. 19 (byte order marks, line endings, blank
lines between records and the like) gave the clean file's hash; 7 were refused with the cause; the other 22 changed a
document's text (whitespace, Unicode normalization, other values), which is training data and is kept as written.

## Sampling without replacement

Independent windows cover 63% of a corpus in one pass. Now an epoch takes the next indices of a Feistel permutation,
which needs no table.

- At first the position was the epoch times the sequences per epoch. Task sizes follow the members' speeds, so that
  restarted the order at every change. Each assignment now holds a cursor.
- If the beacon only divided the windows among groups, one group's batch would be known in advance, since a gradient
  does not depend on the order of its rows. So the beacon also shifts each window by up to a sixteenth. A pass then
  covers over 98%.
- A mixture assigns indices by repeated Bresenham division. A random choice per row would need a counter per component.

## Mirror failures

Ten seconds of status 503 ended every node. Verification now runs inside the retry loop, so corrupt bytes are a failure
of that mirror like any other, and callers see only `DataUnavailableError`. Backoff is per mirror, because 16 parallel
requests with their own retries would multiply the load of an outage.

The cache is one direct-mapped file of 4 KiB blocks. Each hit is checked against its hash, so it needs no index, lock,
eviction or sync.

## `tokenizers` 1

Release 1 changed the API, and `transformers` still requires 0.23, so users have either. Release 1 also saves a new
format, so the stored tokenizer is now the user's own JSON. `make test-extras` installs each extra alone.

A Unigram model matches `</s>` in text even with `encode_special_tokens`. Dropping such documents would lose HTML, so
the copy that encodes has its special tokens renamed. A final count of special tokens catches any other case.

`benchmarks/data_preparation.py`, 1 GB of JSON Lines, SmolLM2's tokenizer, four shared Zen 5 cores, alternating runs:

| `tokenizers` | Library alone, s | Whole command, s | Share of the library's throughput | Peak memory |
|---|---|---|---|---|
| 0.23 | 221, 207, 207 | 249, 221, 222 | 89 to 94% | 1.0 GB |
| 1.0 | 4.7, 4.8, 4.5 | 13.1, 12.5, 13.0 | 35 to 38% | 0.5 GB |

The target of 80% is missed with release 1. It takes about 13 core-seconds per GB, and parsing, hashing for duplicates,
hashing the shards and writing take 7 more, so even perfect overlap gives 65%. On 500 MB, a process pool took 5.4 s
against 6.1 s for threads, which did not justify it. Allocator settings and a shorter switch interval changed nothing.

Later, shards were written as a stream, which cut page faults from 360,000 to 80,000 and memory from 0.5 to 0.3 GB. On four
virtual cores, where the library alone takes 3.3 to 4.0 s, the target is still missed:

| Batch | Whole command, s | With the library's own threads off |
|---|---|---|
| 1 MiB | 12.1, 12.1 (28 to 34%; 56 to 65% on one core) | 9.4, 10.1 |
| 4 MiB | 9.5, 9.3 | 7.6, 8.1 |
| 8 MiB | 9.3, 9.5 | 8.4, 7.9 |

About 3.3 s per GB hold the GIL, as long as the library needs in all, so threads cannot reach 80%. Processes that each read,
parse and hash their own byte range were not tried.
