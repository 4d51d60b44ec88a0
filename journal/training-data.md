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
