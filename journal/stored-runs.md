# Stored runs behind one reader

## Problem

Release 0.3.0 verified old runs with its live code. `Genesis` recomputed the plan, and the state root covers each era's
plan, so with `estimate_aggregator_bytes` one byte smaller the stored 0.2.0 genesis was rejected as damaged (real).
`has_protocol_2` occurred on 55 lines in 23 files, and 28 more lines in 13 files tested for genesis version 2. That
version had frozen rules, but they imported the live model and sampler. No fixture held a run of 0.3.0.

## Options

| Option | Cost | Result |
|---|---|---|
| A branch per version in the live rules | The 83 lines above, and more with each release | The planner and the learner can never change |
| Run the old release in a subprocess | One environment per release on each node | Not built: nodes serve and repair retired runs in their own process |
| One verifier over frozen rules and learners | Saves about 1,100 frozen lines | Not built: the replay encodes residuals, merges and credit periods, which are due to change, so the branches would return |
| A frozen copy behind `RunReader` | 8,900 lines for versions 3 and 4, and 2,700 for version 2 | Chosen |

The copy is that of `4b11f5b`, with rewritten imports. Removing the definitions that no reader or migration reaches took
it from 9,517 to about 8,860 lines: 4,100 of the chain, 3,200 of the learner, 1,200 of the replay and 200 of storage. We had
expected pruning to remove more. The state root covers the draws, plans, leaders and audits, so nearly all of `chain/` is
needed to verify one block.

`LiveReader` and `Genesis4Reader` are almost the same text, on purpose: the next freeze is again a copy.

## What stays shared

Frozen code imports `crypto`, `exact`, the `Store` and the modules of `stored_runs/`. The sampler and the synthetic data
are frozen. Opening shards, mirrors and initial weights is not: content hashes pin their results, and a fix to HTTP
handling should reach old runs too. `environment.py` converts the frozen settings for that code.

The device's self-test is frozen as well. The live one has digests of the live learner, so changing a constant would have
stopped the replay of old runs until somebody updated them.

## Evidence (real)

- The recorded runs of 0.1.0, 0.2.0 and 0.3.0 verify, and give the releases' weights and credit.
- Six live constants were changed at once: the planner's byte above, `SHARED_BATCH_INTERVAL`, `COEFFICIENT_BITS`,
  `INITIAL_WEIGHT_BOUND`, `MAX_SHIFT_DIVISOR` and `WORD_COUNT`. Of 45 tests of stored runs, 44 passed. The other also creates a
  live run, whose self-test rejected the change.
- All runs from real nodes train on synthetic data, so none exercised `environment.py`. Release 0.3.0's test chain therefore
  wrote `data_sources`: a mixture of shards, initial weights, two changes of data and an adoption
  (`experiments/stored_runs/record_data_sources.py`).
- The tests of protocols 1 and 2 build blocks with code that the frozen copy lacks. Instead of freezing that too, we recorded
  9,601 transitions of 0.3.0's `tests/chain`, with at most 64 accounts and modelled signatures. The release reproduces 9,585
  outside their tests, and the pruned copy gives the same state roots for all of them. The 88 that cover the same pairs of
  consecutive lines take 69 kB, and stay as a test (`record_transitions.py` and `select_transitions.py`).

## Release 0.4.0

`genesis_5` is the same kind of copy, of `b26297fc`: about 10,200 lines after pruning. Eleven modules of the learner and the
sampler had not changed since 0.3.0, and are imported from `genesis_4`. The release's tests of the chain made 20,653 transitions.
It reproduces 20,595 outside their tests, and the pruned copy gives the same state roots for all of them; 109 stay as a test.
The release also recorded `protocol_3`, with a mirror, an invitation file and a sign-up database, and `ended_by_upgrade`.

An upgrade is the one place where two versions' rules run through the same code. `migration/formats.py` selects the records
and functions by the ended run's version, so the live and the frozen end are verified by one implementation.

The freeze silently removed features from these runs, because commands tested for `LiveReader`: `loom credits --labels` printed no
labels. Those queries are now methods of the reader, which the next copy includes.

## Limits

Version 2 has no state roots, so each verification starts at its genesis, and it has no checkpoint files, export
certificates or replay of one update. A frozen learner keeps no batch cache, and a node that rebuilds the weights of a
retired run creates a second learner.
