# Starting from a published Llama model

## Problem

Published checkpoints have grouped queries, tied embeddings, their own RoPE base, and bfloat16 weights in several
files. They also have outlier channels, which one 8-bit step per token rounds badly.

## Precision

SmolLM2-135M on 8,192 held-out tokens of Python, in sequences of 2,048 (`benchmarks/imported_loss.py`):

| Arithmetic | Loss |
|---|---|
| `transformers`, float32 | 1.3339 |
| 8-bit inputs | 1.3887 (+4.1%) |
| **15-bit inputs in the forward pass** | 1.3431 (+0.7%) |

The weight gradient keeps 8-bit inputs: there each channel has its own step, so outliers do no harm. An earlier float
emulation of 8 bits after a Hadamard transform gave +1.1%, which misses the target of 1%.

## Grouped queries

The decoder repeats key and value heads and adds their gradients in order, so no kernel changed. That saves the
parameters and the projections, but none of attention's work.

Tied models start from plain random weights, because the initial attention patterns need an embedding 50 times larger
than the output layer. Training them from scratch is not tuned.

## Continued training

Two real node processes, one per group, trained 12 epochs of eight 512-token sequences on Python, with
`learning_rate_scale = 0.03`. They finalized equal hashes. In `transformers`, the export's loss on 32 held-out sequences
fell from 1.618 to 1.607 (standard error of the difference 0.002; 28 sequences improved), and it completed
`def fibonacci(n):` correctly. This is one short run, and no other scale was tried: 0.03 was estimated from the step
size of ordinary pretraining. The default rates at this model size have since fallen about threefold, so an import now
suggests 0.1. With that scale and the retuned learner, the loss on 64 other sequences fell from 1.797 to 1.779 (standard
error 0.004; 48 improved), and the export completed the function again. Three of those 12 epochs were empty, because a task
that started late was never signed.
