# Exact arithmetic

## Problem
Replay needs identical bits on every processor. In a prototype, ordinary float32 gave four weight hashes under four
OpenBLAS kernels. The same arithmetic must also be fast on int8 tensor cores and inside a fused attention kernel.

## Decisions
- **Exact integer reductions, not a fixed order.** A fixed order would exclude BLAS and tensor cores. With power-of-two
  steps, float32 BLAS, float64 BLAS and int8 instructions all give the same result.
- **Only the logit gradient is wide.** In the prototype, 8 bits everywhere cost 2% (1.421 against 1.391), and a 16-bit
  logit gradient removed the gap (1.389). We use 15 bits, which is two int8 limbs where 16 needs three. With 32,768
  tokens a uniform probability rounds to about zero at 15 bits, so large vocabularies get 22.
- **Attention reduces in blocks of 128.** One step per row would need the whole row of scores before any could be
  quantized, and would round more small probabilities to zero.
- **Gradients are streamed to the optimizer.** The 1.3B model then needs no 5.2 GB gradient buffer. The price is that
  clipping by the global norm is impossible.
- **Formulas are written once.** numba compiles `formulas.py` for a SIMD type whose operators round scalars as NumPy does.
- **`recompute_activations` is off.** At 512 tokens on the default model it cut private memory from 34 to 24 MiB, and
  speed from 33,000 to 22,000 tokens/s.

## Long sequences: a small gap that we did not close
At length 128 the loss equals that of float32. At length 1,024, with one sequence per step, it is higher early in
training. Validation loss on source code after 1,000 steps:

| Variant | Seeds 0 to 5 | Mean |
|---|---|---|
| PyTorch float32 | 2.121, 2.078, 2.095, 2.091, 2.127, 2.179 | 2.115 |
| **The specification** | 2.249, 2.142, 2.103, 2.167, 2.178, 2.158 | 2.166 |
| Add 1/128 to the row maximum, so that the largest weight gets code 127 and not 64 | 2.225, 2.173, 2.145, 2.080, 2.212, 2.154 | 2.165 |
| That, and normalize the forward pass by the sum of the quantized weights | 2.231, 2.126, 2.165, 2.160, 2.075, 2.186 | 2.157 |
| Float32 attention with exact linear layers (a bound; not reproducible) | 2.140, 2.101, 2.158, 2.088, 2.179, 2.172 | 2.139 |

We guessed that probability mass rounded to zero was the cause. Neither remedy gained more than the standard error of
0.02, so both were dropped. An ablation at step 500, with one operand at 8 bits and the others at 18, found no dominant
operand in attention. The error of the query, key and value weight gradients was 2% to 9% in all: 2% to 7% from the
linear layers, up to 3% from the forward softmax weights, and under 2% from each other operand.

After 3,000 steps the gap is within the noise: 1.622, 1.629, 1.631, 1.666 against 1.618, 1.588, 1.606, 1.682.
Repeat this comparison on a large model before a production run.
