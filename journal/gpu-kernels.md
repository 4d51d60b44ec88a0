# Exact training on a GPU

## Problem

Training at 1.3B should reach 70% of bf16 PyTorch and give the CPU's bits. The prototype stored the score matrix,
multiplied by a one-hot matrix for the embedding gradient, and used 16 bits for the logit gradient.

No GPU was available while this backend was written. **Every speed figure here is a calculation**, and the tile sizes are
untuned.

## Attention

| Option | Outcome |
|---|---|
| Online softmax, as in FlashAttention | The running maximum makes the bits depend on the tiling |
| One quantization step per row or column of the score matrix | Extra passes for the maxima; at 8 bits, weights below 1/256 of the row's largest become zero |
| A fixed step and 14-bit probabilities in two limbs | Twice the products, and the score gradients have no fixed range |
| **Steps per block of 128 positions, block results added in float32 in ascending order** | Chosen. Precision is local, and a sequence of 128 keeps the prototype's arithmetic |

The backward pass computes `sum(p * dp)` in its own pass. FlashAttention's `sum(do * o)` would save that pass, but after
quantization the two differ, so the score gradients of a row would not sum to zero.

The four kernels compile to about 230 instructions per score for sm_90. With two pipeline stages the backward kernels use
116 kB of shared memory, which admits one program of 4 warps per multiprocessor. With one stage they use 34 kB and spill
at most 304 bytes, so one stage is the default. The effect of the blocks on the loss at 2,048 tokens is not measured.

## Products

- A probability of 1/32,768 rounds to zero at 16 bits, so large vocabularies get a 22-bit logit gradient in three int8
  limbs. That adds about 7% to the matrix work.
- Adding the residual to a whole 128 x 128 tile spilled 472 bytes of registers. Storing the tile in halves spills none.
- Tensor descriptors (TMA) compiled well for sm_90, but to 5,104 instructions with 592 bytes of spills for sm_89. Plain
  pointers give 1,496 and none. Volunteers' cards are not Hopper, so pointers stayed. The commit "Add the CUDA backend"
  has both.
- The learner's small products take three launches each, and accept a batch axis. A step of the 1.3B learner is about
  4,000 launches, so host overhead may dominate at small batches.

## Expected time per token on an H200

| Part | Basis | Microseconds |
|---|---|---|
| Products | 8 GOP at an assumed 1,100 TOP/s | 7 |
| Attention | 96M instructions at 60% of the issue rate | 5 |
| Quantization and elementwise kernels | 19 MB at 3.8 TB/s | 5 |
| Weight quantization and AdamW | 50 GB per step of 8,192 tokens | 2 |

Eager bf16 at an assumed 420 TFLOP/s takes 20 microseconds. If a measurement falls short, first fuse the search for
maxima into the kernels that produce the operands, and mask only the diagonal attention blocks.

## Tests without a GPU

An eager PyTorch backend for CI would be a fourth copy of the arithmetic and would test none of the kernels. CI runs the
real kernels in Triton's interpreter. The whole self-test passed there too, but takes a minute, so CI runs a smaller model.

The interpreter skips the compiler. `benchmarks/gpu_ptx.py` therefore emulates the compiled PTX, with bounds and alignment
checks. With Triton 3.7.1, all 25 tests but the 6 large ones pass for sm_89 and sm_120, in 2 to 3 minutes each. It found no
bug in the kernels; a mismatch on sm_120 was the emulator's own, which ignored the third operand of `max`. With FMA
contraction turned on, the SwiGLU and AdamW tests fail, so CI runs these two in the emulator. It lacks Hopper's `wgmma`,
and three epochs of the learner did not finish in 10 minutes.

For sm_100 and sm_120, Triton emits paired `mul.rn.f32x2` and `add.rn.f32x2`. The assembler does not contract them: the
forward attention kernel has 244 fused multiply-adds there, as on sm_89.
