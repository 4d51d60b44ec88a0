# One result for every input

## Problem

A run with permitted learning rates diverged. After the first overflow the CPU and NumPy backends disagreed, and an
honest node exited. Three things differed: whether a maximum keeps NaN, whether a masked attention block contributes
`0 * NaN`, and where a product overflows.

## Options

| Option | Outcome |
|---|---|
| Saturate every value that is quantized | Not built. It adds two instructions to the hottest loops, and hides a divergence |
| NaN step from 2^54 on, so that no product can overflow | Equal on all backends, but it changed results that had been finite. The first learner scales squares by 2^60, and stored runs are replayed with it |
| The same from 2^88 on | That learner's test with extreme deltas still turned to NaN |
| **NaN step only where the rounding offset could overflow, and a fixed order for a product's two steps** | Chosen. It costs three instructions per slice, and the stored digests are unchanged |

Maxima of magnitudes now compare bit patterns as integers, so NaN wins everywhere. A NaN step poisons exactly the rows
and columns that it belongs to, whatever codes a kernel made of them.

NaN cannot be propagated in attention without visiting masked blocks, so attention clips its inputs instead. The cross
entropy does too, because the GPU kernel assumes that the largest weight is `exp(0)`. The price: a model whose logits
are all NaN reports the loss of a uniform guess. Gradients can still be NaN, and the learner clips them.

Triton's interpreter propagates NaN through `tl.maximum`, while the compiled `max.f32` drops it. The tests patch the
interpreter. The PTX emulator needs no patch, and passes 38 kernel tests for sm_89, the special values among them.

## Damaged kernels

One flipped bit in a cached kernel passed the self-test, which cannot cover every path. numba's and Triton's cache files
now carry SHA-256 checksums, and a mismatch is a cache miss. For numba this replaces the index file and uses private
attributes of its cache classes; `tests/exact/test_kernel_cache.py` fails if they change.

Flush-to-zero mode passed because no known answer was subnormal. One is now. A library that sets the mode after the
self-test is not detected.

## Shapes that are not multiples of 32

These fell back to the reference. Zero padding keeps the bits, with three exceptions that the kernels handle: the norm's
width, padded logits and padded queries.

Milliseconds of CPU per gradient of four sequences, in three alternating runs on a shared Zen 5 core:

| Model | Before | After |
|---|---|---|
| Default | 12, 18, 20 | 14, 19, 18 |
| Width 120, hidden width 450, context 100 | 56, 63, 78 | 15, 22, 19 |
| Context 192 | 26, 22, 31 | 18, 32, 27 |
| Context 200 | 150, 145, 168 | 21, 34, 32 |

The noise of that machine hides the cost of clipping in the aligned rows.
